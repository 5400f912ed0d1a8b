# The exit of a job that 1.1.1 had started let another node truncate the program of a newer job

**Found by:** An independent tester, a model.

**Symptom:** As in the title.

**Cause:** Each RELEASE lowered the counts of uses, also for a descriptor of 1.1.1, which they never included.

**Fix:** `get_counted_flags` recognizes such a descriptor by its file handle. For what remains, see the [audit](../handover-audit.md).

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/old_descriptor_cancels_etxtbsy.py`.
