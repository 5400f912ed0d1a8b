# LMDB hides a dead node's last commit

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** If the writer's node dies within 100 ms of a commit, readers miss that commit and writers wait,
until every process has closed the environment.

**Cause.** The durable lock file has the mutex locked and the previous transaction number. The wait is the
price of [lmdb_loses_commits](lmdb_loses_commits.md): before, those writers overwrote the commit.

**Fix.** None; no attempt was built. Failing the other mappings needs a record, on the disk or in the
protocol, that the dead node had writable pages.

**Cost.** None.

**Test.** `known_issues/lmdb_hides_last_commit.py`.
