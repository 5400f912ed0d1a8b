# sync hid a loss after a crash of the daemon

**Found by.** An independent tester of the operator's tools, a model.

**Symptom.** With `writeback`, `sync MOUNTPOINT` succeeded after a crash had lost a file in a subdirectory.

**Cause.** Only a rejoin [recorded the loss for the root](migration_sync_hides_loss.md).

**Fix.** The recovery memory marks the root while it has [uncommitted changes](tune_before_fencing_hides_loss.md).
That also covers inodes that the kernel has forgotten.

**Cost.** No further request or commit.

**Test.** `regressions/daemon_crash_sync_hides_loss.py`.
