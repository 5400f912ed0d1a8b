# RWF_NOAPPEND at the cached size was appended

**Found by:** An independent tester, a model.

**Symptom:** Half of 200 files had a record at the wrong offset.

**Cause:** A write at the cached size through an `O_APPEND` descriptor was never inspected.

**Fix:** That of [concurrent_append_flag](concurrent_append_flag.md), which applies to every write through such a
descriptor.

**Cost:** By count: one inspection for each forwarded append.

**Test:** `tests/scenarios/regressions/sizes/noappend_at_end_misplaced.py`.
