# Before Linux 6.9, a crash can repeat a part of an append (open)

**Found by:** The list of open faults. A model reproduced it with `ROLLFS_TEST_WITHOUT_RESEND`, not on such a kernel.

**Symptom:** A crash of the daemon shortens a large append, and the next `write` succeeds. If the part in flight was committed, a write loop repeats it.

**Cause:** Without a resend, the supervisor fails the requests in flight by their identifiers. No daemon sees them again, so [`FailedAppends`](large_append_duplicated.md) gets no entry.

**Fix:** None was built. The recovery memory would need the descriptor and the thread of each running append.

**Test:** `known_issues/data/crash_without_resend_repeats_append.py`, an expected failure.
