# A remote chmod hung a mount whose /proc hides the callers

**Found by:** An independent tester, a model.

**Symptom:** Paths through the parent blocked until an idle job exited.

**Cause:** A name was cached for a thread whose progress the daemon could not observe. Three other sites used
an identifier in the wrong PID namespace: `SIGBUS` after lost stores, the inspection of lock calls, and the
executable that the supervisor runs after an upgrade.

**Fix:** No name is cached under a foreign procfs, or for other users under `hidepid`. `SIGBUS` is sent
through the directory in `/proc`, and the other two sites check the namespace. Those three and `hidepid` have
no test. Refusing the mount was rejected, because it works.

**Cost:** By count: one LOOKUP per path component for such callers.

**Test:** `tests/scenarios/regressions/recovery/foreign_proc_hang.py`.
