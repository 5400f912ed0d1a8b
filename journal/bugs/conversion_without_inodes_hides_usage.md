# After the conversion of a volume without free inodes, quotas showed 0 as exact

**Found by:** An independent tester, a model.

**Symptom:** `quota get` showed 0 bytes for most users, and `quota check` failed.

**Cause:** See [full_volume_loses_quota_accounts](full_volume_loses_quota_accounts.md).

**Fix:** The same.

**Cost:** The same.

**Test:** `tests/scenarios/regressions/space/conversion_without_inodes_hides_usage.py`.
