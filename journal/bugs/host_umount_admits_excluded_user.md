# After `umount` on the host, a container admitted an excluded user

**Found by:** An independent tester, a model.

**Symptom:** A user whom every state of a directory excludes wrote a file in it, within 4 cycles of remote changes of
its group and ACL.

**Cause:** The worker looked for a mountpoint only in its own namespace. Without one, it could not make the kernel store
new permissions, and `PermissionSynchronizer` recorded them as stored anyway.

**Fix:** Without a mountpoint, the worker borrows the daemon's `/dev/fuse` descriptor with `pidfd_getfd`, and makes a
detached mount of the same connection. That mount keeps the filesystem alive, and no event shows the end of the
container. So the worker drops it after 1 s, even when busy.

The permissions of an inode that the worker cannot reach no longer count as stored. The daemon then repeats the check of
each `open`, and refuses an ACL check after a change of the owner with `ESTALE`. That remains for a daemon without root.

Not built: a search of `/proc/PID/mountinfo` for a bind. An overlay and a lazily unmounted filesystem are in no table,
and the worker would have to enter the namespace of a job. Nor does the new mount replace the copy of a mountpoint: it
takes the kernel's lock on the superblock exclusively, so it waits for a running `sync`.

**Cost:** By count: without a mountpoint, one mount and one OPENDIR in each second with jobs, and the node leaves up to
1 s later. One job for each GETATTR of an unreachable inode with changed permissions.

**Test:** `regressions/permissions/host_umount_admits_excluded_user.py`, `revocations_after_host_umount.py` and
`regressions/names/node_leaves_after_last_container.py`. `host_umount.py` runs any scenario in that state. Of 116 for
permissions and mappings, 113 passed. The other three stop a node or make calls
from the host, which that wrapper does not support.
