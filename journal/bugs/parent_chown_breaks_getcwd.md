# A `chown` of a parent during a remote rename detached mounts

**Found by:** An independent tester of the fixes of permissions and names, a model.

**Symptom:** Renames took 1 s, `getcwd` returned the old path, and a mount below the directory was detached.

**Cause:** An attempted [refresh of directories](new_directory_owner_gets_eperm.md) waited for other nodes under the
kernel's lock of the parent, which the local move needs. Their refresh waited for the rename.

**Fix:** That refresh is removed.

**Cost:** Its bug is open again.

**Test:** `parent_chown_breaks_getcwd`.
