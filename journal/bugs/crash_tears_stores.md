# The death of a node tears a set of stores

**Found by.** The model that fixed [sqlite_wal_loses_commits](sqlite_wal_loses_commits.md) noted it.
Another model reproduced it.

**Symptom.** Files had later stores without earlier ones, after a kill during an unlock with 2 MiB of dirty
pages, or during a `munmap` without a byte-range lock.

**Cause.** `PageWriter` uses one transaction only for up to 1 MiB. Without a byte-range lock it does not collect
the write-backs of `munmap` either.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/crash_tears_stores.py`.
