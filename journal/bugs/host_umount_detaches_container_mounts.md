# After `umount` on the host, a remote rename detached a container's mounts

**Found by:** An independent tester, a model.

**Symptom:** `getcwd` gave the old path, and a tmpfs below the renamed directory was gone. After a remote `chown`, the
new owner got `EPERM`.

**Cause:** The worker had no mountpoint, so it could neither move a dentry nor store permissions.

**Fix:** It [mounts the connection itself](host_umount_admits_excluded_user.md).

**Cost:** See there.

**Test:** `regressions/names/host_umount_detaches_container_mounts.py`.
