# Each freeze restarts the online repair of a directory

**Found by:** A tester (a model), who reviewed the [suspension of background work](background_work_changes_frozen_volume.md).

**Symptom:** With a freeze every 4 s, a repair of 25 s had not finished after 100 s. Its directory gives `EIO` meanwhile.

**Cause:** A scrub holds one permit of the `BackgroundGate` for its whole pass, so a freeze ends the pass. The counts of a directory's repair are not part of the stored progress.

From reading, a cancellation after the index is rebuilt also drops the files whose link count may be too low, as a stop or a crash does.

**Fix:** A freeze waits for a running repair of a directory, and no other begins until the thaw. A stop or a crash can still drop those files.

**Cost:** During such a repair, a freeze holds up all changes until the repair ends, or fails at its timeout. To pause the counts instead, each worker of the pass would need a permit per step. That has not been tried.

**Test:** `tests/scenarios/regressions/damage/freeze_restarts_repair.py`.
