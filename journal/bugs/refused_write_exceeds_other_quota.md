# A refused write put another tree over its limit

**Found by:** An independent tester, a model.

**Symptom:** A file of 8 MiB moved into a tree with a limit of 1 MiB.

**Cause:** The fix of [deleted_quota_keeps_linked_file](deleted_quota_keeps_linked_file.md) moved the file without a reservation.

**Fix:** The move reserves the charge as a `rename` does, and otherwise does not happen.

**Cost:** None.

**Test:** `tests/scenarios/regressions/space/refused_write_exceeds_other_quota.py`.
