# Other nodes refused quotas for 1 s after the conversion

**Found by:** An independent tester, a model.

**Symptom:** `quota set` failed with `quotas are available once the conversion ... has ended` after `upgrade finalize --format 2` had returned.

**Cause:** Each node learned of the end from a poll. Snapshots, seals and repairs test the same flag.

**Fix:** Before it returns, the command repeats the query that makes every member read the superblock.

**Cost:** One superblock write, and one query and read per member (by count).

**Test:** `tests/scenarios/regressions/upgrade/quota_refused_after_finalize.py`.
