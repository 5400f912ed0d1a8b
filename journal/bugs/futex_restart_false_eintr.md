# The restart of a futex wait interrupted another call

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** `epoll_wait` gave `EINTR` without a signal.

**Cause.** The thread had left its wait just before the [restart of a wait](remote_semaphore_post_ignored.md).

**Fix.** Restarts need a changed futex. On x86-64, the daemon also turns an `EINTR` at the stop into a restart.
The race remains on other architectures, and can still shorten a blocking transfer.

**Cost.** None.

**Test.** `regressions/futex_restart_false_eintr.py`.
