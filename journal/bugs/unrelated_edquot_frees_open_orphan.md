# An `EDQUOT` in one quota freed the open file of an evicted node in another

**Found by:** An independent tester, a model.

**Symptom:** The node got `ESTALE` after a rejoin within the grace period.

**Cause:** The fix of [grace_period_gives_edquot](grace_period_gives_edquot.md) ended the period for an orphan of any limited account.

**Fix:** A node finds the refused account by trying the locks of the accounts of its orphans, since the caller holds that one. A deferred orphan of that account still ends the period for all orphans of its node, as a lack of space does.

**Cost:** One try-lock, usually cached, for each limited account with orphans, in each collection (by count).

**Test:** `tests/scenarios/regressions/space/unrelated_edquot_frees_open_orphan.py`.
