# During a live upgrade, sendfile returned bytes beyond the end

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** 57,344 bytes of a file of 1,001.

**Cause:** A short page READ skipped the refetch if a truncation was waiting for the end of the drain.

**Fix:** The drain starts that truncation, and the exception is deleted.

**Cost:** The drain waits for it. Not measured.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_leaves_old_size.py`.
