# A live upgrade fails the `msync` of an intact file

**Found by:** An independent tester of the late corrections, a model.

**Symptom:** `EIO` for a process that had made an unrelated direct read in the minute before. The false loss also
refuses a live return to 1.2.0.

**Cause:** An upgrade ends the watch of dropped pages, and the [fallback](upgrade_loses_mapped_read.md) takes any direct
read for one into the mapping.

**Fix:** Not built. The successor would have to inherit the page references.

**Cost:** None.

**Test:** `upgrade_fails_intact_msync`, an expected failure.
