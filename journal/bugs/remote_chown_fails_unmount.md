# `umount` gives `EBUSY` during a remote `chown -R`

**Found by:** An independent tester of the fixes of permissions and names, a model.

**Symptom:** About half of the calls failed on an idle node that had listed the tree.

**Cause:** A regression of the [refresh of directories](new_directory_owner_gets_eperm.md), whose descriptors reference
the user's mount.

**Fix:** Not built. A detached clone for each refresh still references the mount while it is made, and a lasting one
keeps the superblock after the unmount, so it needs an expiry. The old bug, a silently dropped set-group-ID bit, was
worse.

**Cost:** None.

**Test:** `remote_chown_fails_unmount`, an expected failure.
