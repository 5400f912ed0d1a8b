# An online repair without free inodes dropped names, and succeeded

**Found by** an independent tester, a model.

**Symptom.** 37 of 250 files had no name, and no later scrub found them.

**Cause.** The new names needed a split after the index had been replaced. `ENOSPC` ended the repair, and the intact directory left the damage list.

**Fix.** Before its first change, the repair marks the directory in the damage list with the highest version. Only a repair that has named every file removes the mark, and each
`--repair` continues marked directories. Claiming all records first was rejected: the number of splits depends on names that other nodes add to `lost+found`, and it would not cover other errors.
A scrub on release 1.3.0 still drops the mark.

**Cost.** Two updates of the damage list per repair.

**Test.** `tests/scenarios/regressions/damage/online_repair_without_inodes_loses_files.py`.
