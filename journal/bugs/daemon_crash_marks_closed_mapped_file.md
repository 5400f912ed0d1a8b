# A crash of the daemon marked a closed file that had been mapped

**Found by:** An independent tester, a model.

**Symptom:** `msync`, `munmap` and `close` had succeeded 20 ms before the crash. The `rename` of the intact file gave `EIO`.

**Cause:** The removal of the intent was not yet committed. The rejoin withdrew the intents only of files that still had writable pages.

**Fix:** It also withdraws one with its own tag from each file that has neither such pages nor a recorded loss.

**Cost:** None.

**Test:** `tests/scenarios/regressions/mapping/daemon_crash_marks_closed_mapped_file.py`.
