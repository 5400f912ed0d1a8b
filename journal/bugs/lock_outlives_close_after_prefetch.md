# A flock outlived its last close after a prefetch

**Found by:** An independent tester, a model.

**Symptom:** Another node got `EWOULDBLOCK` in about 80% of the rounds.

**Cause:** The kernel queues RELEASE only after the replies to the readahead of the description.

**Fix:** `CloseBarrier` waits for the page reads of descriptions with locks, before a query of another node or
a local lock call.

**Cost:** A lock request can wait for those reads, and so for a recovery that stalls them.

**Test:** `tests/scenarios/regressions/locks/lock_outlives_close_after_prefetch.py`.
