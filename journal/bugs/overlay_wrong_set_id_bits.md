# The set-ID bits were wrong through an overlay

**Found by:** An independent tester, a model.

**Symptom:** A truncation by an ordinary user kept them, and a copy-up cleared them. A comparison with tmpfs then showed
that a copy-up also removed file capabilities, and that a write used the mounter's group.

**Cause:** FUSE asks to clear the bits for each change of the owner, and for a truncation only if the request's
credentials lack `CAP_FSETID`. Those are the mounter's.

**Fix:** A truncation and the test of the group use the thread's own credentials. A change of the owner keeps the bits
and the capabilities if the thread's stack shows a copy-up; an unreadable stack clears them. Likewise, `fsync` accepts a
loss of data only if the thread itself may write the file.

**Cost:** By count: reads of `/proc` for a truncation or `chown` of a file with a set-ID bit or capabilities, and a
cached read of the extended attributes for a `chown` of both owners.

**Test:** `regressions/permissions/overlay_wrong_set_id_bits.py`, and `modes_match_local_filesystem.py`, which compares
random calls of four users with tmpfs.
