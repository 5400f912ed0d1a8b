# `FALLOC_FL_ZERO_RANGE` left a hole at a quota limit

**Found by:** An independent tester, a model.

**Symptom:** In a file that a snapshot retains, the call succeeded, and the next write to the range gave `EDQUOT`.

**Cause:** The replacements of the retained blocks were reserved as growth, and a refusal was ignored.

**Fix:** They inherit the quota of the retained blocks, in the step that frees those. A lack of space [gives `ENOSPC`](zero_range_hides_lack_of_space.md).

**Cost:** None.

**Test:** `tests/scenarios/regressions/space/zero_range_over_quota_deallocates.py`.
