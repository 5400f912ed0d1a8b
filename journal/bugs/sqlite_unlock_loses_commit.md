# SQLite confirmed a commit whose unlock had failed

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** The node failed between the `fsync` of the WAL and the commit of the index. The writer survived,
`COMMIT` succeeded, and another node overwrote the row.

**Cause.** SQLite ignores the result of its unlock.

**Fix.** A thread whose unlock fails with `EIO` after a loss of stores gets `SIGBUS` before the reply. That
covers a rejoin and a crash of the daemon (`--crash` passes). The bug stays open if both processes of the
mount are killed or the connection is aborted, since the kernel then fails the unlock itself, and for a caller
outside the daemon's PID namespace.

**Cost.** Such a process ends instead of getting `EIO`.

**Test.** `known_issues/sqlite_unlock_loses_commit.py`, `regressions/sqlite_unlock_after_daemon_crash.py`.
