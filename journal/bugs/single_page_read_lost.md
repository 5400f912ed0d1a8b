# An untraced read into one mapped page is lost silently

**Found by.** The model that fixed [uninspectable_mapped_read_lost](uninspectable_mapped_read_lost.md) noted it.
Another model reproduced it.

**Symptom.** With a second `mmap` during each read, 5 of 5 were lost after `msync` and `fsync` had succeeded.

**Cause.** `mmap` drops the pinned page without a request. `DroppedPageMonitor` infers that only from separate
write-backs of two adjacent pages.

**Fix.** `PageWatcher` [merges the changes of dropped pages](../mapped-reads.md#a-mechanism-without-proc), without
an inspection. The bug remains for pages that it does not watch.

**Cost.** That of [read_into_mapping_fails](read_into_mapping_fails.md).

**Test.** `regressions/single_page_read_lost.py`.
