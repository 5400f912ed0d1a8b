# A crash right after the upgrade from 1.2.1 admitted the orphan of a former lock holder

**Found by:** An independent tester, a model.

**Symptom:** A detached descendant of a job that had lost its lock overwrote the result of the new holder.

**Cause:** The supervisor of 1.2.1 has no socket for fork events, so the daemon used its own until a poll found that of the new supervisor. The events in it ended with the daemon.

**Fix:** The new supervisor duplicates the socket of the daemon before `upgrade node` returns. If a restarted daemon still finds an unsubscribed socket, it denies each unknown child of an ancestor of a denied process. No test reaches that second part, whose window is the `execve` of the supervisor.

**Cost:** None (by count).

**Test:** `tests/scenarios/regressions/upgrade/crash_after_upgrade_admits_orphan.py`.
