# An online repair leaks the space of a damaged inode

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** After `scrub --repair` of a damaged inode, its blocks stay allocated and count in quotas, and `fsck` reports them.

**Cause:** It [cannot find the owners](../../docs/scrub.md) of all space.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/online_repair_leaks_space.py`, an expected failure.
