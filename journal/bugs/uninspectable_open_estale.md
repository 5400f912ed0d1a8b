# The `open` of an unknown caller gave `ESTALE`

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** A path with two renamed files failed.

**Cause:** A regression of the [fix of double renames](rename_claims_twice.md). Each asked for a retry.

**Fix:** During the retry of an unknown caller, only the names that were looked up since its start count.

**Cost:** All callers outside the PID namespace share that record for up to 1 s, so a rename whose lookups
enclose its start is unprotected.

**Test:** `regressions/uninspectable_open_estale.py`.
