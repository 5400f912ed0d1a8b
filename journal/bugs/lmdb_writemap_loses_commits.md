# LMDB with MDB_WRITEMAP and MDB_NOSYNC loses commits

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** The node of an LMDB writer with `MDB_WRITEMAP` and `MDB_NOSYNC` dies: its commits are lost, as in the crash of any machine.

**Cause:** Its commits are only stores to a shared mapping, which no call makes durable.

**Fix:** None is possible in the daemon. With these flags, a commit makes no system call, and a store to a writable page sends no request (`fuse_page_mkwrite`). So the node can die
between the return of the commit and the first instant in which the daemon could know of it. A periodic flush would only shorten that time. Failing the reads of the data file
after such a death would be explicit, but its write intent is the same as that of every other database of LMDB, whose commits are intact.

**Test:** `tests/scenarios/known_issues/records/lmdb_writemap_loses_commits.py`, an expected failure.
