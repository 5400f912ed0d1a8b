# Calls on a `soft` mount never ended if the node lost the disk and its peers just after the commit

**Found by:** An independent tester, a model.

**Symptom:** As in the title.

**Cause:** A suspended session neither reads nor expires requests, and the replay has no timeout.

**Fix:** `fail_when_isolated` ends the restored incarnation once it has neither a lease nor acknowledging peers.

**Cost:** Such a node rejoins, and loses its file locks, even if it was not evicted. The error came after 35 s instead of 30 s (one measurement).

**Test:** `tests/scenarios/regressions/recovery/cut_off_after_commit_hangs.py`.
