# Without a free inode, quotas omitted owners and gave `EDQUOT` at a usage of 0

**Found by:** An independent tester, a model.

**Symptom:** `quota list` claimed to be exact without most users, `quota check` failed, and a new limit refused every write.

**Cause:** A new node of the quota table needs a record. The merge skipped the account and succeeded.

**Fix:** A limited account takes the entry of one without a limit, whose usage moves to the slot table. While an account can be missing, `is_exact` is false and `check` does not compare the missing ones. Exact answers would need all slot tables to be read.

**Cost:** On a nearly full volume, `get` and `list` read the whole quota table.

**Test:** `tests/scenarios/regressions/space/full_volume_loses_quota_accounts.py`.
