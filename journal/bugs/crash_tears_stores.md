# The death of a node tears a set of stores

**Found by.** The model that fixed [sqlite_wal_loses_commits](sqlite_wal_loses_commits.md) noted it.
Another model reproduced it.

**Symptom.** Files had later stores without earlier ones, after a kill during an unlock with 2 MiB of dirty
pages, or during a `munmap` without a byte-range lock.

**Cause.** `PageWriter` uses one transaction only for up to 1 MiB. Without a byte-range lock it does not collect
the write-backs of `munmap` either.

**Fix.** One transaction now takes 4 MiB, the limit of shared memory. Any write-back of a file whose accessed
pages lie within that size starts a flush. Without a lock, that needs
[watched pages](read_into_mapping_fails.md): dropping others failed each `msync` beside a direct read.

Open: larger sets commit run by run, as do those above 1 MiB once the slot table has outgrown a third of the
log. Each freed block can change another sector of that table, and an entry must fit the log. Flushing at every
4 MiB would order them, but refault a large mapping all the time; it was not built. None of those stores was
confirmed.

**Cost.** A write-back drops the pages of a small file. That made an `msync` loop 6 times slower, and 100 times
beside a second one, so an unlocked file was exempt after its first `msync` or `fsync`, until [that tore files](crash_tears_large_mapping.md).

**Test.** `regressions/crash_tears_stores.py`, `kill_during_munmap.py`.
