# upgrade finalize returned before open files had their sizes

**Found by:** An independent tester, a model.

**Symptom:** With 10,000 open files, `RWF_APPEND` overwrote a record right after the command.

**Cause:** The switch only queued the refreshes.

**Fix:** A member sends its drain report only after one attempt for each file.

**Cost:** The command takes as long as the slowest node's refreshes, 64 at a time.

**Test:** `tests/scenarios/regressions/upgrade/finalize_returns_before_sizes.py`.
`OpenFileTest.WatchesFilesThatWereOpenBeforeTheFinalization` no longer waits for the size.
