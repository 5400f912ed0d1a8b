# Overwrites of files of release 1.2.0 drained the reserve

**Found by.** An independent reviewer of the fixes, a model.

**Symptom.** On a full volume, an overwrite gave `ENOSPC` after 700 overwrites of files with full roots.

**Cause.** Each one [split the root](truncation_splits_old_root.md), with a block of the reserve.

**Fix.** See that entry.

**Cost.** None beyond that entry.

**Test.** `tests/scenarios/regressions/space/old_roots_drain_reserve.py`.
