# Stopping a node with open shared files hung for 60 s

**Found by:** Two independent testers, of data and of membership, both models.

**Symptom:** A node was stopped while another one changed a file that it had open. It timed out after 60 s and was
evicted.

**Cause:** `WatchSet::watch_lock` runs in a downconversion hook, which `OpenFiles::stop` does not cancel. A grant after
the stop stored a guard, for which `LockManager::release_all` waited.

**Fix:** After `WatchSet::stop`, a granted watch lock is released at once.

**Cost:** None.

**Test:** `tests/scenarios/regressions/recovery/busy_stop_hangs.py`.
