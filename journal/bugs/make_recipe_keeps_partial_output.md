# The manual's recovery left a partial target of make

**Found by:** An independent tester, a model.

**Symptom:** After a kill under `make`, the manual's `find` and a second `make` exited with 0 and kept a truncated target. `rsync --inplace`, `cp -u` and some other forms did
not replace a marked file either, against the manual.

**Cause:** The manual took the mark of lost writes for a mark of unfinished outputs. A file that is still empty, or was written with `copy_file_range`, has lost no write.

**Fix:** The manual also removes the files that are newer than the start of the job, and names the forms that keep a marked file. Marking each open file would not suffice:
a recipe can close its target and append to it later, as on a local filesystem that loses power.

**Cost:** The repeated job also rebuilds its finished outputs.

**Test:** `regressions/recovery/make_recipe_keeps_partial_output.py`, which fails without the second `find`.
