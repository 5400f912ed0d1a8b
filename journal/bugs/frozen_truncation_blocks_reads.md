# A frozen truncation of a dirty mapped file blocks its readers

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** Reads of that file on other nodes wait for the thaw. A regression of
[truncate_during_freeze](truncate_during_freeze.md).

**Cause.** The kernel withholds write-backs until the truncation is answered.

**Fix.** None; no attempt was built. `fuse_flush_writepages` (`fs/fuse/file.c`) sends nothing while
`fuse_do_setattr` waits for the reply, so the write-backs need one. Success would change the frozen volume, and
an error would fail a correct job to shorten a wait. Releasing the lock without the stores gives stale reads.
`FUSE_NOTIFY_RETRIEVE` could copy the pages, but only a blocked thread for each dirty page would stop further
stores. Serving no writable page during a freeze would block loads instead. The wait ends at the thaw or the timeout of the freeze.

**Cost.** None.

**Test.** `known_issues/frozen_truncation_blocks_reads.py`.
