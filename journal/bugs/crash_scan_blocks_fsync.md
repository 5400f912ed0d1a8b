# After a crash of the daemon, fsync waited for another mount

**Found by:** An independent tester, a model. No release had this bug.

**Symptom:** While an unrelated process waited in `mmap` for another mount, each `fsync` of a file with an `O_RDWR` descriptor waited without a limit after the rejoin.

**Cause:** The scan for direct reads into mappings [blocked on that process](threaded_munmap_loses_stores.md). It had no timeout, and files that were opened after the
crash waited for it too.

**Fix:** That process no longer blocks the scan. Only the files that had such a descriptor at the crash wait, for at most 25 s. They then report a possible loss.

**Cost:** If the scan stays blocked, each of those files gives `EIO`, also an intact one.

**Test:** `regressions/mapping/crash_scan_blocks_fsync.py`. No scenario reaches the timeout: a process that blocks this scan would also block those of concurrent tests.
