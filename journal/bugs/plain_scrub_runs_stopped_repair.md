# A scrub without --repair ran a stopped repair

**Found by** an independent tester, a model.

**Symptom.** It replaced the names of a damaged bucket, and succeeded.

**Cause.** Every scrub continued the directory in the stored state.

**Fix.** Only `--repair` does. A repair that has changed something [stays in the damage list](online_repair_without_inodes_loses_files.md), so a plain scrub fails meanwhile.

**Cost.** None.

**Test.** `tests/scenarios/regressions/damage/plain_scrub_runs_stopped_repair.py`.
