# A crash aborted an idle futex waiter

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** glibc aborted a process in `sem_wait` whose stores were all durable.

**Cause.** Each [restart of a wait](remote_semaphore_post_ignored.md) dirtied the page, which then counted as lost.

**Fix.** The daemon reads the futex, and restarts the wait only if it has changed.

**Cost.** None.

**Test.** `regressions/futex_restart_aborts_waiter.py`.
