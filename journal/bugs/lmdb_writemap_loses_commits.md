# LMDB with MDB_WRITEMAP and MDB_NOSYNC loses commits

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** The node of an LMDB writer with `MDB_WRITEMAP` and `MDB_NOSYNC` dies: its commits are lost, as in the crash of any machine.

**Cause:** Its commits are only stores to a shared mapping, which no call makes durable.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/lmdb_writemap_loses_commits.py`, an expected failure.
