# Each freeze restarts the online repair of a directory

**Found by:** A tester (a model), who reviewed the [suspension of background work](background_work_changes_frozen_volume.md).

**Symptom:** With a freeze every 4 s, a repair of 25 s had not finished after 100 s. Its directory gives `EIO` meanwhile.

**Cause:** A scrub held one permit of the `BackgroundGate` for its whole pass, so a freeze ended the pass. The counts of a directory's repair are not part of the stored progress.

**Fix:** Each step of a scrub takes its own permit, and the counts yield theirs between two batches. A freeze thus pauses the pass, and the thaw continues it.

The first fix made a freeze wait for the repair. A tester, a model, noted that a long repair then blocked all writers for the timeout, and failed the freeze.

**Cost:** A freeze waits for one batch of records or directories, or for the changes of the repair.

**Test:** `tests/scenarios/regressions/damage/freeze_restarts_repair.py` and `long_repair_fails_freeze.py`.
