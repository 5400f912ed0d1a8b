# A seal overtook an `open` with `O_CREAT` and `O_TRUNC`

**Found by:** An independent tester, a model.

**Symptom:** Where two nodes wrote the same new name in a directory that seals on close, about 1 file in 250 ended sealed and empty.

**Cause:** A CREATE that found the file truncated it before its descriptor was counted. The seal of the first writer found no other writer in between.

**Fix:** The descriptor is counted in the step that ends the check of the seal, as for an OPEN. An explicit seal and `execve` use the same count.

**Cost:** None.

**Test:** `tests/scenarios/regressions/names/seal_overtakes_truncating_create.py`.
