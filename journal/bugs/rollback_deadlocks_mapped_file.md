# The preparation of a rollback deadlocked on a dirty mapped file

**Found by:** The reviewer of rollbacks under load, a model.

**Symptom:** Each attempt stalled writes for 15 s and was abandoned. A regression of
[old_protocol_short_copy](old_protocol_short_copy.md).

**Cause:** The vote waited for the inflation of a size, that for a write-back, and its size update for the result of the vote.

**Fix:** A node sends sizes until its inflations have ended, and drains those requests afterward.

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/rollback_deadlocks_mapped_file.py`.
