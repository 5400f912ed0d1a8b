# No quota counted the inodes that the conversion had skipped

**Found by:** An independent tester, a model.

**Symptom:** After the conversion of a volume with a damaged bitmap, the usage stayed too low, also after both repairs.

**Cause:** Only converted inodes are charged, and nothing converted the inodes of a skipped group later.

**Fix:** The conversion lists the counters as damaged. `quota check` counts such inodes, and its `--repair` converts them. So does the rebuild of `fsck --repair`.

**Cost:** `quota check --repair` reads all inodes once more. Such files have no last parent until their next rename.

**Test:** `regressions/damage/conversion_skips_damaged_group.py`.
