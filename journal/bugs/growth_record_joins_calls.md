# The history took a loop of transfers for one stalled call

**Found by:** a developer (a model), while tracing the stalls of `read of growth` in chaos runs.

**Symptom:** Most failures of the chaos verdict were reads of the two logs that all nodes append to, of 30 to 265 s, also long after any fault.

**Cause:** The workload repeats `sendfile` or `copy_file_range` until one returns 0, and recorded that loop as one call. If a call takes longer than the interval between
appends, the loop lasts for up to 1,000 records, although each call is short. How many of those stalls were such loops was not measured.

**Fix:** Each system call is an event. The one that finds the end of the file is the read, so its start is later than before, and the check for stale reads is stricter.
The workload is unchanged.

**Review:** A tester (a model) preloaded a slow `sendfile`. Two calls of 16 s gave a stall only in the old record; both records caught one call of 31 s and an early end of the file.
It also found that the new steps of a transfer counted as the previous call after an abort, which could give a false `stale_read`. They no longer do.

**Test:** `HistoryCheckerTest.CopyAfterAnAbortMayLackOnlyTheAppendsSinceThePreviousCall` for the latter. The former has no test in the repository.
