# A job that has seen a return to 1.1.1 ended ETXTBSY for a newer one

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** After the exit of the older job, another node could open the running program for writing.

**Cause:** Handover format 1 drops the descriptor counts, but the close of such a descriptor still lowered them.

**Fix:** The successor of format 1 records the first handle number that it counts, also across later upgrades and crashes.
Release 1.2.0 drops that number.

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/downgrade_cancels_etxtbsy.py`.
