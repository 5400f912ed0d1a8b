# An idle futex waiter changed the modification time

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** Each `stat` on another node showed a new time.

**Cause.** Each [restart of a wait](remote_semaphore_post_ignored.md) dirtied the page.

**Fix.** As for [futex_restart_aborts_waiter](futex_restart_aborts_waiter.md).

**Cost.** None.

**Test.** `regressions/futex_restart_changes_mtime.py`.
