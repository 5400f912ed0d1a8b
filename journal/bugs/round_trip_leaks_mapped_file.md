# A file leaks after an upgrade from 1.2.0 and the return (open)

**Found by:** The reviewer of the checkers, a model, while tracing [another leak](downgrade_leaks_mapped_file.md).

**Symptom:** A file had cached pages and an `O_RDWR` descriptor when its node left 1.2.0. If it is removed and closed after the
return, it stays allocated until that node unmounts. A live upgrade from 1.2.0 to itself has the same effect.

**Cause:** 1.2.0 hands over a [lookup count that is too high](upgrade_leaks_mapped_file.md), and 1.2.1 hands it back.

**Fix:** None, and none was built. The state of 1.2.0 does not say which counts are too high, and the kernel reveals a count only
when it forgets the inode. Subtracting from a right count could free a file that is in use.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/round_trip_leaks_mapped_file.py`.
