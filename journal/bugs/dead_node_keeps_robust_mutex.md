# A robust mutex stays locked after the death of its node

**Found by:** An independent tester, a model.

**Symptom:** `pthread_mutex_timedlock` on another node gives `ETIMEDOUT` instead of `EOWNERDEAD`.

**Cause:** Only the holder's kernel knows its robust list. The daemon sets `FUTEX_OWNER_DIED` only in the layout of LMDB.

**Fix:** None; no attempt was built. A fix would read the robust lists of the mapping threads at each write-back, and commit the offsets of the held mutexes
with the pages. The inode has no field for them, so that needs a new disk format.

**Cost:** None.

**Test:** `known_issues/data/dead_node_keeps_robust_mutex.py`.
