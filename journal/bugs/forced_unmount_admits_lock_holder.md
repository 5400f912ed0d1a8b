# After a forced unmount, a job with an ended file lock wrote through the next mount

**Found by:** A tester (a model), as a gap in [an earlier fix](lost_lock_holder_uses_new_mount.md).

**Symptom:** After `umount --force --lazy` and an immediate mount, the former holder appended to the output of the new one.

**Cause:** The new mount read the markers once, and skipped those of a mount whose daemon was still leaving the cluster.

**Fix:** A daemon unlocks its marker directory as soon as its connection ends. A new mount tests the directory of each earlier mount with markers before every request, until that mount has ended.
The lock covers one byte that depends on the mountpoint. With a `flock` of the whole directory, 1 of 20 runs failed, probably because an unrelated daemon that had used the same device number still held it.

A daemon that is stopped or hangs keeps that lock. So a marker also names its node, and counts as soon as the view of the new mount lacks that member.
Not covered: such a daemon whose mount is still attached at another path, or that has rejoined since the new mount began.

A tester (a model) found that a marker kept its evicted member for a later, intact lock, whose holder was then denied (`intact_lock_denied_on_new_mount.py`). It is now renamed when the last lost description
of its file is released. Until then, the new holder is still denied on a new mount.

**Cost:** By count: one `fcntl` per request while an earlier mount at the same path that had locks still runs.

**Test:** `regressions/locks/forced_unmount_admits_lock_holder.py` and `stopped_daemon_admits_lock_holder.py`.
