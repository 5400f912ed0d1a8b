# A live return to 1.1.1 admitted a process that had lost its lock

**Found by:** Listed among the open faults of 1.2.0. A model reproduced it.

**Symptom:** The former holder overwrote the fsynced data of the current one.

**Cause:** Handover format 1 has no barrier, and the section was dropped.

**Fix:** The handover is refused while a lost description or a barred process exists. A 1.2.0 daemon still
drops it.

**Cost:** The operator must end those processes first.

**Test:** `tests/scenarios/regressions/upgrade/downgrade_lifts_lost_lock_barrier.py`.
