# LMDB's reader mutex stayed locked after a node's death

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** Readers on other nodes waited without a bound.

**Cause.** [The recovery](lmdb_hides_last_commit.md) covered only the writer mutex.

**Fix.** The inode names the holder of the reader mutex too, in four bytes that only directories used.

**Cost.** No further commit or message (counted).

**Test.** `regressions/lmdb_dead_reader_blocks.py`.
