# LMDB lost commits after the death of a writer with MDB_NOSYNC

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** A healthy node's later synchronous commit was missing.

**Cause.** Without an `fsync`, transactions became durable before any store to the lock file, so the inode
[named no writer](lmdb_hides_last_commit.md), and the transaction number stayed old.

**Fix.** A node records itself before it gets the first page of a lock file whose writer mutex is free.

**Cost.** One more commit each time that page moves to another node (counted).

**Test.** `regressions/lmdb_nosync_loses_later_commit.py`.
