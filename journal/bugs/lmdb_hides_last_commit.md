# LMDB hides a dead node's last commit

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** If the writer's node dies within 100 ms of a commit, readers miss that commit and writers wait,
until every process has closed the environment.

**Cause.** The durable lock file has the mutex locked and the previous transaction number. The wait is the
price of [lmdb_loses_commits](lmdb_loses_commits.md): before, those writers overwrote the commit.

**Fix.** The commit of a store that locks the writer mutex also records the member in the inode. The first
page READ after that member has left sets `FUTEX_OWNER_DIED`, as the kernel does for a local death, and takes
the transaction number from the newer meta page of the data file. This also covers a death inside a
transaction. [Restarted waits](remote_semaphore_post_ignored.md) let sleeping writers see it.

It needs the layout of LMDB 0.9 with the robust mutexes of glibc, in the daemon's ABI. Other robust mutexes
still stay locked. A release before 1.2.1 drops the record when it stores to the file.

**Cost.** No further commit or message without a failure (counted).

**Test.** `regressions/lmdb_hides_last_commit.py`, `lmdb_dead_writer_blocks.py`.
