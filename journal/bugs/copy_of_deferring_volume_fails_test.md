# A test expected an open, deferring file to be readable in a copy of the disk

**Found by:** A run of all tests on saturated CPUs.

**Symptom:** `BackupTest.SnapshotUnderTheMainJobHasEverySynchronizedFile` got `EIO` from one file of the copy.

**Cause:** The test was wrong. Its file was an unpublished frame with a write intent, which a copy without a freeze must [mark](../../docs/durability.md#after-a-failure), as a crash does.

**Fix:** The test accepts `EIO` at the end of an unpublished frame or a log of the farm. Those must otherwise be whole, as must every other file.
