# SQLite in WAL mode lost committed transactions

**Found by.** An independent tester, a model.

**Symptom.** After the death of the last writer's node, the survivor lost its 50 rows, or found the database
malformed.

**Cause.** SQLite publishes a commit by a store to its mapped `-shm` file and an unlock. The pages stayed
dirty, so the survivor read an older index with a valid checksum, and ran no recovery.

**Fix.** An unlock or downgrade first flushes the file. That alone could tear the index, since each run of
pages had its own commit. `Filesystem::try_write_stores` now commits up to 1 MiB of runs in one transaction,
and any other write-back of a small locked file starts a flush, which collects the remaining pages for the
same commit. A flush is a consistent cut: a thread blocks at its first access to a dropped page.

Larger sets, and those on a full volume, commit run by run with the first run last, which suits SQLite's
header. `close` still releases its locks before it waits for queued pages. That is safe, because the death of
the node would release them too, and `close` has not returned.

**Cost.** A commit with `synchronous=FULL` takes 13.9 ms instead of 3.9 ms, and a read transaction 0.37 ms
instead of 0.16 ms (one run each, at a load average of 45; the new binary was built with `-O1`, the old one is
the release). Any unlock drops the pages of a file that is mapped through an `O_RDWR` descriptor.

**Test.** `regressions/sqlite_wal_loses_commits.py`,
`SharedMappingTest.StoresBeforeAnUnlockOrADowngradeSurviveAKill`, `ScatteredStoreTest`. Four writers on two
nodes, with ten kills under load, lost 0 of 346 rows.
