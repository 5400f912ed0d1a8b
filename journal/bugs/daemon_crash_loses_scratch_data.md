# A daemon crash loses the unsynced scratch data of running processes

**Found by.** The model that fixed [daemon_crash_frees_open_orphan](daemon_crash_frees_open_orphan.md) noted it. Another model reproduced it.

**Symptom.** `pread` of an open, unlinked file gave `EIO` after the rejoin.

**Cause.** Writes to such a file stay in the daemon's cache until an `fsync`, and that cache does not survive
the process.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/daemon_crash_loses_scratch_data.py`.
