# The online repair of a live directory made its snapshot unreadable

**Found by** an independent tester, a model, in the first version of an earlier fix.

**Symptom.** The snapshot listed all 60 names after the damage to the live bucket, and gave `EIO` after the repair.

**Cause.** The repair [erased the dropped bucket](second_repair_adopts_leaked_bucket.md). It kept the link to the copies, but a copy also takes its directory number from that record.

**Fix.** It erases no bucket while the volume has a snapshot.

**Cost.** Only the filter for stale entries then protects a later repair.

**Test.** `tests/scenarios/regressions/damage/online_repair_breaks_intact_snapshot.py`.
