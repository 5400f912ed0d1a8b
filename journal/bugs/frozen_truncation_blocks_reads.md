# A frozen truncation of a dirty mapped file blocks its readers

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** Reads of that file on other nodes wait for the thaw. A regression of
[truncate_during_freeze](truncate_during_freeze.md).

**Cause.** The kernel withholds write-backs until the truncation is answered.

**Fix.** A frozen node [serves no page that a store can reach](frozen_volume_copy_is_inconsistent.md), so the file has no dirty page.
The write-backs cannot precede the truncation: `fuse_flush_writepages` (`fs/fuse/file.c`) sends nothing while `fuse_do_setattr` waits for the reply.

**Cost.** Loads from a writable mapping wait for the thaw.

**Test.** `regressions/backup/frozen_truncation_blocks_reads.py`. A child now makes the store, since that waits.
