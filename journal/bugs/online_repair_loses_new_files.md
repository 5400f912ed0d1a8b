# The repair of an index dropped the names of the newest files

**Found by** an independent tester, a model, in the first version of an earlier fix.

**Symptom.** About 30 fsynced files of the last second had no name, and the scrub succeeded.

**Cause.** The [filter for stale buckets](second_repair_adopts_leaked_bucket.md) read inodes from their home, while those were only in their creator's log.

**Fix.** All nodes write their changes home before the scan. An entry that the count does not confirm is judged by its inode under the lock, and stays if that is new or
has changed its links. The scan also keeps the empty buckets of the directory.

**Cost.** One checkpoint on every node per repair.

**Test.** `tests/scenarios/regressions/damage/online_repair_loses_new_files.py`.
