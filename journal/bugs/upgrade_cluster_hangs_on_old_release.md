# `upgrade cluster` waited for a daemon of 1.2.1

**Found by:** An independent tester, a model.

**Symptom:** With the old package installed, the command changed one node and then printed nothing for 180 s.

**Cause:** It waited for the answer to a query that 1.2.1 lacks.

**Fix:** Another release of the same incarnation in the view also counts as the end of the handover.

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_cluster_hangs_on_old_release.py`.
