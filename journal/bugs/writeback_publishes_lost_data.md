# close and rename published a file that had lost writes

**Found by.** An independent tester, a model.

**Symptom.** In a `writeback` directory, every call succeeded after an eviction, and the renamed frame had
16,384 of 163,840 bytes.

**Cause.** A loss of writes only failed reads, writes and `fsync` of the old descriptors. `StoreErrors` did
not know it.

**Fix.** Lost writes are recorded like lost stores, after a rejoin and after a crash of the daemon. `rename`
and `link` now fail until an `fsync` has returned the error or the file is truncated to size 0; before, a
second attempt succeeded. They look the name up in the filesystem, cover the target of `RENAME_EXCHANGE`, and
first flush the file's stores.

Other nodes do not learn of the loss.

**Cost.** One more lookup for each `rename` while the node has an unreported loss (counted). After a crash of
the daemon, data that became durable in the last 100 ms can be reported too.

**Test.** `regressions/writeback_publishes_lost_data.py`,
`PageWriterTest.LostWritesFailEachPublicationUntilAnFsyncOrATruncation`, `.RenameAndLinkFollowTheStores`.
