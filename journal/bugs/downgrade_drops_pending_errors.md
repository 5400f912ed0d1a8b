# A live return to an older release was accepted while a process had lost a lock, or while `fsync` had yet to report a loss

**Found by:** The audit of the handover, by a model, from leads of testers.

**Symptom:** As in the title.

**Cause:** The sections were optional, so the older release dropped them.

**Fix:** They are critical, and written only while they have content. The marker section `fuse.barred_processes` stands for the lost locks.

**Cost:** Such a return fails until the processes have ended and the losses are reported. Otherwise it needs a remount.

**Test:** `tests/scenarios/regressions/upgrade/downgrade_drops_pending_errors.py`.
