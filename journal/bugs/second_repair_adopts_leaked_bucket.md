# A second online repair brought back the names of a dropped bucket

**Found by** an independent tester, a model.

**Symptom.** A bucket was unreadable for a while, and a repair dropped it. The next repair adopted it again. Removing its old name freed a file that had moved.

**Cause.** The repair took every bucket that named the directory.

**Fix.** Unindexed buckets count only for the key ranges that the index has lost, and an entry only if [the count of names](online_repair_loses_once_linked_file.md) shows that its inode lacks that name.
[Without snapshots](online_repair_breaks_intact_snapshot.md), the repair also erases the indexed buckets that it drops. The filter alone failed 8 of 2,000 seeds, mostly because a link count that an earlier repair had raised made a stale entry look current.

One case remains, in 4 of 2,000 seeds. The bucket and the index are lost together, or there is a snapshot, so the repair cannot erase the bucket. It becomes readable again, the index is lost again, and every
entry is of a file that lacks a name or has too high a link count. A name that the damage had taken then returns, within the link count. `RandomRepairTest` permits that.
It also returns if the file has been removed from `lost+found`, since its link count was too high: `known_issues/repair/second_repair_restores_lost_name.py` is the expected failure.
The first repair cannot erase an unreadable record whose owner it does not know, and a bucket does not name its index. That needs a new format.

**Cost.** One write per dropped bucket.

**Test.** `tests/scenarios/regressions/damage/second_repair_adopts_leaked_bucket.py`, `OnlineRepairTest.LostIndexBringsBackNoNameOfADroppedBucket` and `RandomRepairTest`.
