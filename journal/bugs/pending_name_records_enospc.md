# Idle nodes kept free inodes for pending names

**Found by.** An independent tester, a model.

**Symptom.** Creates gave `ENOSPC` with 128 free inodes.

**Cause.** A recall returned only the pools, and not the empty records of `PendingNameTable`.

**Fix.** A recall frees them first. The table then does not grow for 10 s, since a create would otherwise take and
recall the last record without end.

**Cost.** For 10 s after a recall, scratch files in shared directories write their buckets.

**Test.** `tests/scenarios/regressions/space/pending_name_records_enospc.py`.
