# `rename` gave `ENOSPC` on a full volume

**Found by:** A tester, a model.

**Symptom:** Without a free block, a rename to a new name failed, although its directory had room for it.

**Cause:** Every changed bucket reserves a block for its new content. A removal may take that from the reserve, since the old block becomes free. A rename could only if it replaced a name.

**Fix:** It may use the reserve unless the new name moves its bucket from the record to a block, or a snapshot can retain the old block. Those renames, and one that splits a bucket, need
space for good, and still give `ENOSPC`, as POSIX allows.

**Cost:** None.

**Test:** `FullVolumeRenameTest`.
