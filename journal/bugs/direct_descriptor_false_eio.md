# An unused O_DIRECT descriptor failed msync

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** `msync` and `rename` of an intact file gave `EIO`. A regression of
[direct_read_into_mapping_lost](direct_read_into_mapping_lost.md).

**Cause.** An open descriptor counted as a read.

**Fix.** The process must also have read from storage since its first page of the file, or be in such a read.
Reads into other memory cause the error only for pages that are [not watched](read_into_mapping_fails.md).

**Cost.** One more read of `/proc` for each inspection (counted).

**Test.** `regressions/direct_descriptor_false_eio.py`,
`CopiedWriteBackTest.DropOfDirtyPagesFailsMsyncOnlyAfterADirectRead`.
