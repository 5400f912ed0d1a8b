# One unreadable sector stopped fsck --repair, and left the volume unmountable

**Found by** an independent tester, a model.

**Symptom.** The repair marked the superblock and ended with `medium error`, each time. The sector was a free record.

**Cause.** No reader of `fsck` handled a medium error, and it reads up to 1 MiB at once.

**Fix.** It bisects such a read, and takes an unreadable sector for an erased one: damage where a structure is expected, and nothing elsewhere. The same holds for the heartbeats
and for the copy of a shared block. `--verify-data` reports the file. An unreadable free record stays so until its next use overwrites it.

**Cost.** About 22 more reads per unreadable sector in a batch.

**Test.** `tests/scenarios/regressions/damage/unreadable_sector_blocks_repair.py` and `SectorDamageTest.MediumErrorDoesNotStopTheOfflineRepair` (500 seeds passed).
