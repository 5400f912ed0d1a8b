# The helpers of `mount` lacked `-s` and `-N`

**Found by:** A reviewer (a model), from mount(8).

**Symptom:** `mount -N` failed with `invalid flag`, `mount -s` failed for an unknown option, and `umount -N` did not wait for the daemon.

**Cause:** `mount.rollfs` did not implement them, and `umount.fuse.rollfs` looked for the mount in its own namespace.

**Fix:** Both enter the namespace with `nsenter`. `-s` becomes `rollfs mount --sloppy`, which still refuses an invalid value. `umount` was also suspected of not waiting after `mount --move`. That did not repeat, since the helper finds the [supervisor by the connection](umount_returns_before_stalled_daemon_leaves.md); the test covers it.

**Cost:** None.

**Test:** `regressions/upgrade/mount_helper_ignores_flags.py`.
