# A task limit ended the mount

**Found by:** An independent tester of membership, a model.

**Symptom:** While no task could be created for 3 s, a write aborted the daemon. The supervisor gave up after one failed
`fork`, and every call gave `ENOTCONN`. The supervisor itself aborted at its next invalidation, which left stale pages.

**Cause:** Ten sites created threads on demand, and none caught `std::system_error`.

**Fix:** All use `base/threads.h`, or let `std::async` defer. Worker jobs wait for the existing threads, of which one
starts in advance. Optional threads are skipped. The supervisor retries the `fork` and watches the lease meanwhile. It
keeps two idle threads, since a wait for a thread would leave stale pages, and an invalidation on its main thread could
block the restart that it waits for.

**Cost:** Two idle threads in the supervisor, and one in each worker pool. At the limit, a job that needs a further
thread waits, and so do the nodes that need its lock.

**Test:** `task_limit_crash`, `crash_at_task_limit`.
