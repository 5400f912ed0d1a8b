# `umount` gave `EBUSY` during a remote `chown -R`

**Found by:** An independent tester of the fixes of permissions and names, a model.

**Symptom:** About half of the calls failed on an idle node that had listed the tree.

**Cause:** The descriptors of an attempted [refresh of directories](new_directory_owner_gets_eperm.md) referenced the
user's mount.

**Fix:** That refresh is removed.

**Cost:** Its bug is open again.

**Test:** `remote_chown_fails_unmount`.
