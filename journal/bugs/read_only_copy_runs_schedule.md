# A read-only copy ran the snapshot schedule

**Found by:** An independent tester, a model.

**Symptom:** A mount with `-o snapshot` invented a snapshot and destroyed the oldest one, in its memory.

**Cause:** Its only node is the coordinator, which runs the schedule.

**Fix:** The schedule follows the policy for changes, which the freezer owns: it runs neither on a copy nor during a freeze.

**Cost:** None.

**Test:** `regressions/backup/read_only_copy_runs_schedule.py`.
