# The set-ID bits were wrong through an overlay

**Found by:** An independent tester, a model.

**Symptom:** A truncation by an ordinary user kept them, and a copy-up cleared them. A comparison with tmpfs found more:
a copy-up removed file capabilities, a `truncate` that caused it gave `ENODATA`, and a write or a new ACL kept
set-group-ID by the mounter's credentials.

**Cause:** FUSE asks to clear the bits for each change of the owner, and otherwise by the credentials of the request,
which are the mounter's. It ignores the flags that overlayfs passes.

**Fix:** A truncation and the test for set-group-ID use the thread's own credentials. Likewise, `fsync` accepts a loss
of data only if the thread itself may write the file.

A change of the size or the owners keeps the bits and the capabilities if the thread's stack shows a copy-up. An
unreadable stack clears them. A first version covered only the owners, but every copy-up also sets the size.

**Cost:** By count: reads of `/proc` for a truncation or `chown` of a file with a set-ID bit or capabilities. A
`truncate` by path, and a `chown` of both owners, first read the extended attributes under a PR lock.

**Test:** `regressions/permissions/overlay_wrong_set_id_bits.py`, and `modes_match_local_filesystem.py`, which compares
random calls of four users with tmpfs.
