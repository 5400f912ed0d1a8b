# The periodic flush lost reads from another mount

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** 5% of the reads from a second rollfs volume into a mapping under `flock` were lost. A regression
of [lmdb_loses_commits](lmdb_loses_commits.md).

**Cause.** Any small locked file was flushed every 100 ms, and FUSE pins a buffer without `O_DIRECT`.

**Fix.** Only a lock on a bounded byte range makes a file shared memory. After any drop, a thread that is
still reading from another FUSE mount into the mapping causes a [report](uninspectable_mapped_read_lost.md). A read
that ends before that inspection is still lost silently, also under a byte-range lock.

**Cost.** A read of `/proc` for each thread of the mapping processes at each drop of dirty pages (counted).

**Test.** `regressions/other_mount_read_lost.py`.
