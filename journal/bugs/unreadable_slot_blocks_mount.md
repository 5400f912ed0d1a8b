# One unreadable sector of slot 0 prevented every mount

**Found by** an independent tester, a model.

**Symptom.** The first mount failed with `medium error`, although the sector had a copy.

**Cause.** The medium error arrived as `EIO`, and only damage is restored from a copy.

**Fix.** That of [the replay](unreadable_sector_stops_replay.md).

**Cost.** None.

**Test.** `tests/scenarios/regressions/damage/unreadable_slot_blocks_mount.py`.
