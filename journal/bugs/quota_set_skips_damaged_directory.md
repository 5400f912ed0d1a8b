# `quota set` left the subtrees of a damaged directory without the limit

**Found by:** A tester, a model.

**Symptom:** The command succeeded. After the repair, 120 MiB fitted under a limit of 1 MiB, and no check noticed.

**Cause:** The walk logged a damaged directory and dropped it from the assignment.

**Fix:** The directory stays in the stored list of pending ones, and the command fails with its number. The coordinator tries again each minute, as does the next `set` or `delete`.

**Cost:** Until the repair, no other directory's quota can be changed. A coordinator of 1.3.0 still drops the directory.

**Test:** `regressions/damage/quota_set_skips_damaged_directory.py`.
