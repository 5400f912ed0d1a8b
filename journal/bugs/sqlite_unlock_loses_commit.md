# SQLite confirmed a commit whose unlock had failed

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** The node failed between the `fsync` of the WAL and the commit of the index. The writer survived,
`COMMIT` succeeded, and another node overwrote the row.

**Cause.** SQLite ignores the result of its unlock.

**Fix.** The first fix sent `SIGBUS` to a thread whose unlock fails after a loss of stores. That misses a dead
or aborted mount, whose kernel fails the unlock itself, and a caller outside the daemon's PID namespace.

No checked call follows the store, but the WAL has the transaction. So the inode of the index now names the
member that holds SQLite's write lock, before the WAL is written. The first page READ after that member has
left clears `isInit` in the header, and SQLite rebuilds the index. An error for the other users of any such
file was rejected: it would end every client at the death of one node.

Releases before 1.2.1, and a node that has opened the index only with `O_RDONLY`, start no recovery.

**Cost.** One more sector in the WAL's commit, or one more commit if the node had no page of the index when it
got the lock (counted).

**Test.** `regressions/sqlite_unlock_loses_commit.py`, `sqlite_unlock_after_daemon_crash.py`,
`sqlite_unlock_without_fsync.py`.
