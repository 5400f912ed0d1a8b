# After a crash of the daemon, fsync waited for another mount

**Found by:** An independent tester, a model. No release had this bug.

**Symptom:** While an unrelated process waited in `mmap` for another mount, each `fsync` of a file with an `O_RDWR` descriptor waited without a limit after the rejoin.

**Cause:** The scan for direct reads into mappings [blocked on that process](threaded_munmap_loses_stores.md). It had no timeout, and files that were opened after the
crash waited for it too.

**Fix:** That process no longer blocks the scan. Only the files that had such a descriptor at the crash wait, for at most 25 s. They then report a possible loss.

At first one blocked process failed all of those files. Each process now has a task of its own, so the timeout affects only the files that a blocked one maps writable.

**Cost:** Those files give `EIO`, also an intact one. All of them do if even the mappings of a process cannot be listed.

**Test:** `regressions/mapping/crash_scan_blocks_fsync.py`, and `crash_scan_timeout_fails_other_files.py` for the timeout.
