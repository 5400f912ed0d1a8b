# `tar` archived a file that had lost all its data as empty

**Found by:** An independent tester, a model.

**Symptom:** With `durability=close`, a node died just after the first write of a new file. `cat` gave `EIO`, but `tar` exited with 0.

**Cause:** A creation, and a truncation to size 0, committed an intent for offset 0 in an empty file. `tar` does not open a file of size 0.

**Fix:** The offset of every committed intent is below the size. The first write of an empty file commits together with the intent, and a truncation to at most
the offset removes the intent in its own transaction. A file that is only created is no longer marked either.

For the empty marked files that 1.3.0 has left, `open` for reading fails. That alone does not reach `tar`, so GETATTR also reports size 1 while the file is
closed. A writer gets the real size, so no append leaves a zero byte.

**Cost:** A new file with data takes three commits instead of two (counted by `DeferredWriteTest`). Each `open` for reading looks at the cached inode once more.

**Test:** `tests/scenarios/regressions/recovery/tar_archives_lost_file_as_empty.py`, `old_lost_file_copied_as_empty.py` beside it, and
`DeferredWriteTest.EmptyFileHasNoIntent`.
