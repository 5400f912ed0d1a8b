# A freeze held the `close` of any file that was open across an upgrade

**Found by:** An independent tester, a model.

**Symptom:** `close`, and the start of a child process, hung until the thaw. No release had this bug.

**Cause:** A restored file counts as a candidate for a seal, and a6e02071 held the FLUSH of each candidate.

**Fix:** [That part is undone](freeze_blocks_close_of_reader.md).

**Cost:** None.

**Test:** `regressions/backup/freeze_blocks_close_after_upgrade.py`.
