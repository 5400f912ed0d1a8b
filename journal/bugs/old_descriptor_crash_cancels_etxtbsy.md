# The exit of a job from 1.1.1 ended ETXTBSY after a crash

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** Another node could open a running program for writing.

**Cause:** `RequestRecorder` lowered the recorded counts for a descriptor that they did not include.

**Fix:** It uses `get_counted_flags`, like the live counts.

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/old_descriptor_crash_cancels_etxtbsy.py`.
