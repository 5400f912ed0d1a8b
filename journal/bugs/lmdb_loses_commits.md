# LMDB lost committed transactions

**Found by.** An independent tester, a model.

**Symptom.** After the death of the writer's node, an environment that stayed open elsewhere overwrote its
last two commits.

**Cause.** LMDB selects its meta page by a transaction number in the mapped `lock.mdb`, which stayed dirty. No
system call follows the store of that number, or the unlock of the mutex beside it.

**Fix.** No request can make that store durable before the commit returns. A small locked file is therefore
flushed before each `fsync` and `O_DSYNC` write of the node, so its durable state has the mutex locked
whenever a newer transaction is durable. It is also flushed every 100 ms, which publishes the number and the
unlock together.

A death in between leaves the mutex locked, which [another node recovers](lmdb_hides_last_commit.md).

**Cost.** Up to two more commits for each transaction, and a busy process faults the pages of such a file in
again ten times a second (counted).

**Test.** `regressions/lmdb_loses_commits.py`.
