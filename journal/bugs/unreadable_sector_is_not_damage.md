# An unreadable group header or inode failed calls that a damaged one does not

**Found by** an independent tester, a model.

**Symptom.** `grow`, `trim`, `usage` and the `unlink` of the file failed.

**Cause.** Those paths accepted only a failed verification.

**Fix.** The [readers of metadata](unreadable_sector_stops_replay.md) and [those of `fsck`](unreadable_sector_blocks_repair.md) now report a medium error as damage. The other batched reads
bisect too: the records of a snapshot, the uninitialized bitmaps and the scan before a growth.

**Cost.** None without an error.

**Test.** `tests/scenarios/regressions/damage/unreadable_sector_is_not_damage.py` and `SectorDamageTest.MediumErrorGivesNoWrongResultAndNoOutage` (500 seeds passed).
