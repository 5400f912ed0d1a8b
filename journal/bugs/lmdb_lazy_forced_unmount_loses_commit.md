# LMDB lost a commit after `umount --force --lazy` beside a running writer

**Found by:** A tester (a model), who checked [the fix for `umount --force`](forced_unmount_publishes_loss.md).

**Symptom:** Another node missed the last commit, and with `MDB_NOSYNC` overwrote it.

**Cause:** The abort ends a running writer at once. The flush then found neither a mount nor a mapping, took the abort for an ordinary unmount, and left the owner of the lock file unchanged.

**Fix:** The flush replaces the owner whenever the connection has ended and the file has a writable descriptor. The recovery that follows changes no committed data. Only the record of a loss still needs a mount or a mapping.

**Cost:** One commit per such file, also if an ordinary unmount has discarded its RELEASE. SQLite can then rebuild its WAL index once.

**Test:** `regressions/mapping/lmdb_lazy_forced_unmount_loses_commit.py`.
