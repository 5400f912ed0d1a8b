# A read-only copy reported a repair

**Found by:** An independent tester, a model.

**Symptom:** `scrub start --repair --wait` exited with 0 on a mount with `-o snapshot`, whose disk stayed damaged.

**Cause:** The repair went to the overlay in memory.

**Fix:** Such a mount [refuses changing commands](disk_copy_misjudges_commands.md), which include `--repair` and
`--add-checksums`.

**Cost:** None.

**Test:** `regressions/backup/read_only_copy_reports_repair.py`.
