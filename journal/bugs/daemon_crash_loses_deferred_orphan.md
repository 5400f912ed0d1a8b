# A crash of the daemon lost an unlinked file that had been resized

**Found by:** An independent tester, a model.

**Symptom:** With `durability=close`, every read of a scratch file gave `EIO` after a crash, if `ftruncate` or `posix_fallocate` had followed its unlink.

**Cause:** That call recorded a write intent in the orphan. A file with an intent does not use the scratch journal, so its writes were deferred instead.

**Fix:** A file without a link gets no intent. Its changes use the scratch journal, or commit.

**Cost:** None for scratch files, which also no longer get an intent at their creation. A write that the journal cannot take commits (counted).

**Test:** `tests/scenarios/regressions/recovery/daemon_crash_loses_deferred_orphan.py`.
