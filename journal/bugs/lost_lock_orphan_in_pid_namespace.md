# An orphan wrote after a lost lock if the daemon ran in a PID namespace

**Found by:** A model, as the rest of [an earlier bug](lost_lock_unreported_orphans.md).

**Symptom:** The orphan of a former lock holder created a directory.

**Cause:** The process event connector serves only the initial PID and network namespaces.

**Fix:** A daemon that cannot subscribe to it reads the fork records of one dummy perf event per CPU, whose identifiers the kernel translates to the daemon's namespace.
The rings end with the daemon, so after a crash or a live upgrade each process that its successor does not know has an unknown origin, as after an overflow.

Not covered: a daemon that may use neither source, and a CPU that comes online after the first lock. The overflow of a ring and the network namespace have no test.

**Cost:** For such a daemon, from its first lock on: 260 KiB of locked memory per CPU, and 32 bytes of them for each fork and exit. A job that started during the pause
of a live upgrade, or around a crash, is denied with a former holder if it is a child of one of its ancestors.

At first that also hit the jobs of the last 250 ms before an upgrade, as a tester (a model) found (`upgrade_denies_recent_job_in_pid_namespace.py`). The predecessor now reads its events last.

**Test:** `regressions/locks/lost_lock_orphan_in_pid_namespace.py`.
