# `--daily 030` kept 24 snapshots

**Found by:** An independent tester, a model.

**Symptom:** The schedule destroyed 6 snapshots that the operator had asked for, and `08` was refused as out of range.

**Cause:** CLI11 converts integers with the prefixes of C.

**Fix:** Every integer option of every command is read as decimal, in one place.

**Cost:** Hexadecimal values are refused.

**Test:** `regressions/backup/schedule_count_parsed_as_octal.py`.
