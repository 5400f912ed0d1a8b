# With `-o sync`, a crash lost a returned create, `chmod` and `unlink`

**Found by:** An independent tester of access control, a model.

**Symptom:** After a kill, the new file was missing, the removed one was back, and the mode was the old one.

**Cause:** The option only set `MS_SYNCHRONOUS`, which FUSE applies to writes alone.

**Fix:** These calls [wait for their commit](failure_undoes_chmod.md), and `sync` overrides `writeback`.

**Cost:** One commit per call (counted, not measured).

**Test:** `tests/scenarios/regressions/recovery/sync_mount_loses_changes.py`.
