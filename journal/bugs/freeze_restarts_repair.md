# Each freeze restarts the online repair of a directory

**Found by:** A tester (a model), who reviewed the [suspension of background work](background_work_changes_frozen_volume.md).

**Symptom:** With a freeze every 4 s, a repair of 25 s had not finished after 100 s. Its directory gives `EIO` meanwhile.

**Cause:** A scrub holds one permit of the `BackgroundGate` for its whole pass, so a freeze ends the pass. The counts of a directory's repair are not part of the stored progress.

From reading, a cancellation after the index is rebuilt also drops the files whose link count may be too low, as a stop or a crash does.

**Fix:** None has been tried. Each worker of the pass would need a permit per step, so that the counts can wait without one. Finishing the repair before the freeze would instead fail
every freeze on a large volume.

**Test:** The scenario, an expected failure.
