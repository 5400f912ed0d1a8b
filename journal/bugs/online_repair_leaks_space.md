# An online repair leaks the space of a damaged inode

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** After `scrub --repair` of a damaged inode, its blocks stay allocated and count in quotas, and `fsck` reports them.

**Cause:** It [cannot find the owners](../../docs/scrub.md) of all space.

**Fix:** None, and none was built. Only the lost inode listed its blocks, so they can be found only as the allocated ones that nothing else owns. On a mounted volume that needs one instant of all extent trees, slot tables and dead lists,
while blocks move between files and the pools of all nodes. A wrong result would free live data, and a leak loses none.

**Test:** `tests/scenarios/known_issues/records/online_repair_leaks_space.py`, an expected failure.
