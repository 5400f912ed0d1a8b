# A live upgrade let the watch locks be evicted

**Found by:** An independent tester, a model.

**Symptom:** After the lock cache had turned over, `sendfile` omitted a record and `RWF_APPEND` overwrote it.

**Cause:** The successor inherited the watch locks without their guards.

**Fix:** It guards them before the lock client runs, and restores all open files. The first version used
`restore_guard`, which also guarded a lock whose release had begun; the simulation crashed on that guard.

**Cost:** By count: for each open file after an upgrade, one lock request at most, one `statx` and one STORE, which
drops its pages.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_drops_watch_guard.py`.
