# The end of a directory's sharing changed a frozen volume

**Found by:** A tester, a model.

**Symptom:** Several nodes had written to one large directory just before a freeze. A second later, one of them rewrote its index record, and the thaw succeeded.

**Cause:** The tasks of `DirectorySharing`, which end sharing and split buckets early, took no permit of the `BackgroundGate`.

**Fix:** Each task takes a permit, and does not run if the gate is closed. No call waits for such a task. One that waits for the index lock ends when the gate closes, and the idle checks pause until the thaw.

**Cost:** A freeze waits for a running split. If it ends a task, the directory stays shared or unsplit until the next check.

**Test:** `regressions/backup/idle_directory_changes_frozen_volume.py`.
