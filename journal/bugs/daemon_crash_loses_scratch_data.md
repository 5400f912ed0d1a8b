# A daemon crash lost the unsynced scratch data of running processes

**Found by.** The model that fixed [daemon_crash_frees_open_orphan](daemon_crash_frees_open_orphan.md) noted it. Another
model reproduced it.

**Symptom.** `pread` of an open, unlinked file gave `EIO` after the rejoin.

**Cause.** Writes to such a file stay in the daemon's cache until an `fsync`, and that cache ends with the incarnation.

**Fix.** `ScratchJournal` copies each dirty block, with the size and time, into the shared memory of the supervisor. One
store publishes a write, so a crash tears none. `add_reference` writes the blocks in the next incarnation, and
`ReferenceRestorer` retries it after an error. Every other change of those blocks first commits them and empties their
entries, so the journal is never older than the disk. A restored file no longer counts as private, since another holder
may have yet to rejoin.

Committing each write was rejected without a measurement: it adds 200 MB/s and two round trips per write to the farm's
load.

**Cost.** One copy per write, and up to 64 MiB of memory. A truncation, an `fallocate`, and a write beyond 8 MiB of
cached data now wait for their commit. Under `ulimit -f` below 14 GB, every write does.

**Test.** The scenario, `ScratchFileTest.*Fencing`, `ScratchJournalTest` and
`DaemonCrashTest.KeepsTheDataOfUnlinkedFiles`. Two tests that expected the `EIO` now expect the data.
