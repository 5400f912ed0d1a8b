# An untraced read failed another job's msync

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** With the daemon in its own PID namespace, `cat` of any file failed the `msync` of a mapping under
`flock`. A regression of [untraced_mapped_read_lost](untraced_mapped_read_lost.md).

**Cause.** The periodic flush dropped its pages, and any later untraced read counts as a possible loss.

**Fix.** `flock` [no longer causes that flush](other_mount_read_lost.md). That removes only this trigger:
after any other drop, such as by `stat`, the false error remains. A limit on the age of the drop was rejected,
since nothing bounds the time between a pin and its READ.

**Cost.** None.

**Test.** `regressions/untraced_read_false_eio.py`.
