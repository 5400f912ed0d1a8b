# After a forced unmount, a job with an ended file lock wrote through the next mount

**Found by:** A tester (a model), as a gap in [an earlier fix](lost_lock_holder_uses_new_mount.md).

**Symptom:** After `umount --force --lazy` and an immediate mount, the former holder appended to the output of the new one.

**Cause:** The new mount read the markers once, and skipped those of a mount whose daemon was still leaving the cluster.

**Fix:** A daemon unlocks its marker directory as soon as its connection ends. A new mount tests the directory of each earlier mount with markers before every request, until that mount has ended.
The lock covers one byte that depends on the mountpoint. With a `flock` of the whole directory, 1 of 20 runs failed, probably because an unrelated daemon that had used the same device number still held it.

Not covered: an earlier daemon that is stopped or hangs. Its markers count only once it is killed or continues, although its eviction has ended the locks.

**Cost:** By count: one `fcntl` per request while an earlier mount at the same path that had locks still runs.

**Test:** `regressions/locks/forced_unmount_admits_lock_holder.py`.
