# `copy_file_range` withheld the fsynced data before a loss

**Found by:** An independent tester, a model.

**Symptom:** `cp` of a marked file left an empty copy, where `dd` salvaged 900 KiB.

**Cause:** The copy read 1 MiB at a time, and only READ shortened a read at the lost offset.

**Fix:** Both use `read_until_loss`.

**Cost:** None.

**Test:** `tests/scenarios/regressions/recovery/copy_omits_fsynced_prefix.py`.
