# An older release inherited an inflated size

**Found by:** The reviewer of the mapping fixes, a model.

**Symptom:** `lseek` returned a size above 2^62. A regression of [old_protocol_short_copy](old_protocol_short_copy.md).

**Cause:** One refetch preceded the handover, and an append with an inflated offset could undo it.

**Fix:** The daemon repeats the refetch until the size is still real after a wait for the kernel's lock of the inode.

**Cost:** By count: one more notification per such file.

**Test:** `tests/scenarios/regressions/upgrade/downgrade_exposes_inflated_size.py`.
