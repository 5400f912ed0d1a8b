# The position after a contended append is wrong (open)

**Found by:** An independent tester, a model.

**Symptom:** About 1,750 of 2,000 positions were wrong while four nodes appended.

**Cause:** `generic_write_checks` takes the offset from the cached size before any request. `fuse_direct_io` adds
the written size to it, and the reply has no offset.

**Fix:** None. An attempt failed each append with `EINTR` unless its offset was the size under the inode lock. The script passed,
since Python repeats such calls, but 1,152 of 2,000 plain `write` calls failed, and C's stdio would drop those records. So it was
removed. The data is at the right offset. Programs that need the position can append under a file lock, from protocol 1.2 on.

Not built: the daemon could hold the kernel's lock of the inode whenever it lacks the cluster's. It sees no waiter, so the cluster's
lock would have to circulate among all nodes with such a descriptor, also idle ones.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/append_position.py`.
