# With a file lock, `execve`, `dup2` and `close_range` hid lost stores

**Found by:** A tester (a model).

**Symptom:** A job locked a file, stored to its mapping, lost its node's membership, ended its descriptor with one of those calls, and exited with 0. Other nodes read the old content for good.

**Cause:** Only `PageWriter` called `StoreErrors::record_failed_close()`. Four other paths failed a FLUSH directly: for a lost lock, a failed append, lost writes, and any error of a scheduled request, such as a timeout.

**Fix:** Each of them calls `PageWriter::reject_close()`. The scenario covers the lost lock; the other three have no test of their own.

**Still open:** These errors do not wait for queued write-backs, so they record only a loss that precedes them.

**Cost:** Nothing without lost stores. With them, those calls [wait for the rejoin](exec_hides_lost_stores.md), also after the timeout of a `soft` mount.

**Test:** `regressions/mapping/lost_lock_close_hides_lost_stores.py`.
