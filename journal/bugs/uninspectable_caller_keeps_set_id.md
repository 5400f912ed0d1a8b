# An untraced root without CAP_FSETID kept the set-ID bits

**Found by:** A reviewer of the source, a model. Another model reproduced it.

**Symptom:** Mode 6755 survived `fallocate` and `copy_file_range`.

**Cause:** User ID 0 with unknown credentials counted as having `CAP_FSETID`.

**Fix:** An unknown `CAP_FSETID` is absent.

**Cost:** These two calls also clear the bits for such a caller that has the capability.

**Test:** `tests/scenarios/regressions/permissions/uninspectable_caller_keeps_set_id.py`.
