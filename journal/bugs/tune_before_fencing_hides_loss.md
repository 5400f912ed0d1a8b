# sync hid a loss after `tune -o nowriteback`

**Found by.** An independent tester of the operator's tools, a model.

**Symptom.** The node was evicted between `tune` and `sync MOUNTPOINT`. Both succeeded, and a file was missing.

**Cause.** The [loss was recorded for the root](migration_sync_hides_loss.md) only if the option was still set at
the eviction.

**Fix.** Each change that `writeback` defers now counts as an uncommitted change of the root directory.

**Cost.** One more entry in memory for each such change, until its commit.

**Test.** `regressions/tune_before_fencing_hides_loss.py`.
