# A mapping zeroed another node's records after a fallocate

**Found by:** An independent tester, a model.

**Symptom:** About 5% of the fsynced bytes became zeros when two nodes extended one file.

**Cause:** After a FALLOCATE reply the kernel zeroes its pages from the cached size on, and a write-back zeroes the
last page beyond it. A page READ had put newer data there, and a store committed the zeros.

**Fix:** `ReplySizeGuard` raises the cached size before the reply, and `prepare_page_read` before each writable
page. Only a finished STORE counts (`CachedSize::confirmed_size`), since a WRITE reply may be unprocessed. A hole
punch keeps the file pinned until its caller has zeroed the pages. The daemon no longer copies into a file that is
open with `O_RDWR`, since the kernel discards whole pages afterward. Holding the READ until the caller has finished
cannot work: the caller waits for that page.

**Cost:** Measured on a busy machine against 1.2.0: an append and a page fault take 2.7 ms instead of 0.8 ms; an
append alone, with this round's other fixes, 1.4 instead of 0.7 ms. `copy_file_range` into such a file uses READ
and WRITE requests.

**Test:** `tests/scenarios/regressions/sizes/fallocate_zeroes_remote_records.py`.
`OperationsTest.CopyIntoAMappableFileUsesWrites` replaces a test that expected such a copy in the daemon, and
`CopiesARangeInTheDaemon` now uses `O_WRONLY`. The tester's random load had failed 14 of 76 runs, and passed 57 of
57.
