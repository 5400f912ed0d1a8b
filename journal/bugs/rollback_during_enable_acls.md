# A rollback was accepted while ACLs were being enabled

**Found by:** An independent tester, a model.

**Symptom:** As in the title, against the manual.

**Cause:** The check was removed with protocol 1.1.

**Fix:** It is back, since a node of 1.2.1 would finish `enable-acls` without the lock that excludes new mounts.

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/rollback_during_enable_acls.py`.
