# The write-back of an earlier store removed a later `security.capability`

**Found by:** A tester model.

**Symptom:** A process stores to a shared mapping, sets `security.capability` and calls `fsync`. All calls succeed, and the attribute
is gone, although no data changed after it was set (DUR-1, PERM-3).

**Cause:** `depends_on_stores` (`src/fuse/mapping/page_admission.cpp`) omits `FUSE_SETXATTR`, so the store is written after the
attribute. `FileData::stage_write` and `FileData::try_write_stores` call `remove_capabilities` for stores too.

**Fix:** A SETXATTR first flushes the writable pages of its file, as a SETATTR does.

**Cost:** One flush for each `setxattr` of a file with such pages (counted).

**Test:** `regressions/write_back_removes_capability.py`.
