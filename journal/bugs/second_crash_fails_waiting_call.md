# A second crash fails a waiting call

**Found by:** An independent tester, a model.

**Symptom:** A change that runs at two crashes of the daemon gives `EIO`, also on a `hard` mount.

**Cause:** The daemon fails resent calls after a second crash, since one of them may be its cause.

**Fix:** The supervisor reads the exit code from `/proc`, since `waitid()` has none while a thread of the daemon is blocked. A `SIGKILL` does not count, until the
backoff of the restarts reaches its maximum: a request that exhausts the memory must not cause an endless loop. After two crashes by another signal, the calls still fail. A higher
count for those was rejected, since each repetition of a fatal request stops the mount and stalls the cluster.

**Cost:** Such a request can kill six daemons instead of two.

**Test:** `regressions/recovery/second_crash_fails_waiting_call.py`.
