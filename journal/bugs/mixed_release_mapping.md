# Stores on a node of 1.1.1 are not visible at once

**Found by.** Listed as a known fault; an independent tester, a model, wrote the scenario.

**Symptom.** 100 of 100 reads on another node missed the last store of a mapping on 1.1.1.

**Cause.** That release dirties pages under a shared lock, and merges them after a revocation has ended
([design](../shared-mappings.md)).

**Fix.** None. A reader would have to take the inode lock in EX to force the write-back. That was tried with a
mapping through `O_RDWR`, which does so: 100 of 100 loads were still stale, since the merge follows the
release. A second acquisition saw all 100 stores. But no message says whether a merge is pending, or which
files that node maps. So every read of every file would have to move the lock twice and cache nothing for the
hours of an upgrade, on a guess about the order of requests, and a refusal would cover every file. Upgrade the
nodes that write through shared mappings first.

**Cost.** None.

**Test.** `known_issues/mixed_release_mapping.py`.
