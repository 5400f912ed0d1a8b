# A linked temporary file was freed despite a claim

**Found by:** An independent tester, a model.

**Symptom:** An `O_TMPFILE` file was linked after a crash of its daemon. When its node was paused later, another node's
unlink freed it at once, although the mount claimed it.

**Cause:** The adopter of its first orphan entry kept the open lock in EX, which counted as privacy.

**Fix:** As in [stale_journal_overwrites_fsynced_orphan](stale_journal_overwrites_fsynced_orphan.md).

**Cost:** The same.

**Test:** The scenario `linked_temporary_file_ignores_claim`.
