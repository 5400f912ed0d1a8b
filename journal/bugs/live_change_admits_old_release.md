# A live change of the binary admitted release 1.2.0

**Found by:** An independent tester, a model.

**Symptom:** A member went back to 1.2.1 and then to 1.2.0, and stayed beside a newer coordinator.

**Cause:** Only a join checked the release.

**Fix:** The coordinator evicts a member that declares such a release, and refuses its rejoin with the explicit error. A refusal alone is too late, since the previous daemon has exited.

**Cost:** The jobs of that node fail.

**Test:** `tests/scenarios/regressions/upgrade/live_change_admits_old_release.py`.
