# `flock(LOCK_NB)` failed during the upgrade of another node, whose last close had returned

**Found by:** An independent tester, a model.

**Symptom:** As in the title.

**Cause:** The successor answered lock queries before it had a close barrier, so the queued RELEASE was unread.

**Fix:** A restored node answers queries about locked files only once its frontend is attached.

**Cost:** Those queries wait for the end of the pause. No further message.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_reports_closed_flock.py`.
