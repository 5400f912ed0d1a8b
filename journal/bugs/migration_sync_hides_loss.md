# sync of the mountpoint hid lost writeback data

**Found by.** An independent tester of the operator's tools, a model.

**Symptom.** `rollfs tune -o nowriteback && sync MOUNTPOINT` succeeded after an eviction had lost a file.

**Cause.** That `sync` is an `fsync` of the root directory, and the loss was recorded only for the changed
inodes.

**Fix.** A node with `writeback` that loses data or changes also records a lost change of the root directory.

**Cost.** The next `fsync` of the root directory fails once, whoever calls it.

**Test.** `regressions/migration_sync_hides_loss.py`.
