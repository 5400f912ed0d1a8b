# Some futex waiters are not woken from another node

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** A waiter with a read-only mapping, in `futex_waitv`, or whose main thread has exited keeps sleeping.

**Cause.** The [restart of a wait](remote_semaphore_post_ignored.md) covers only `futex` in the writable mappings that `/proc/PID/maps` shows.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/futex_waiter_not_restarted.py`.
