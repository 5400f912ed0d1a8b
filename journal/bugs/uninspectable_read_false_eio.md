# An untraced read failed another job's msync

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** With the daemon in its own PID namespace, `cat` of any file failed the `msync` of a mapping under
`flock`. A regression of [uninspectable_mapped_read_lost](uninspectable_mapped_read_lost.md).

**Cause.** The periodic flush dropped its pages, and any later untraced read counts as a possible loss.

**Fix.** `flock` [no longer causes that flush](other_mount_read_lost.md). That removed only this trigger.
For other drops, such as by `stat`, the guess now applies only to pages that are [not watched](read_into_mapping_fails.md).

**Cost.** That of [read_into_mapping_fails](read_into_mapping_fails.md).

**Test.** `regressions/uninspectable_read_false_eio.py` and `read_into_dropped_page.py`.
