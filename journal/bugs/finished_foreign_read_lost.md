# A read from another filesystem that ends just after a drop is lost silently

**Found by.** The model that fixed [other_mount_read_lost](other_mount_read_lost.md) noted it. Another
model reproduced it.

**Symptom.** Reads from a second volume, or from an `O_DIRECT` descriptor that was closed at once, were missing
after `msync` and `fsync` had succeeded.

**Cause.** `DroppedPageMonitor` inspects the process after the drop. By then neither the read nor the descriptor
need exist. Each thread of the process delays the inspection.

**Fix.** `PageWatcher` [merges the changes of dropped pages](../mapped-reads.md#a-mechanism-without-proc), without
an inspection. The bug remains for pages that it does not watch.

**Cost.** That of [read_into_mapping_fails](read_into_mapping_fails.md).

**Test.** `regressions/finished_foreign_read_lost.py`.
