# A rename into a removed directory gave `ESTALE`

**Found by:** An independent tester of clients, a model.

**Symptom:** `ESTALE` instead of `ENOENT`, without a race.

**Cause:** The negative LOOKUP of the target ended the record of the retry, so the daemon asked for a second
one.

**Fix:** An absent name ends a retry only if its source has not been found.

**Cost:** None.

**Test:** `regressions/rename_into_removed_estale.py`.
