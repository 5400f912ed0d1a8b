# A futex woke no waiter on another node

**Found by.** Listed as a known fault; an independent tester, a model, wrote the scenario.

**Symptom.** `sem_wait` in a shared mapping was still blocked 35 s after another node's `sem_post`.

**Cause.** The key of a futex is local to one kernel, and neither the wait nor the wake sends a request.

**Fix.** Once a mapped file may be shared, `FutexRestarter` polls the futex of each thread that waits in it, and
sends `PTRACE_INTERRUPT` if it has changed. The kernel restarts the call, which then returns. A `FUTEX_WAKE` by the
daemon was rejected: its `mmap` of the file would wait for write-backs with its own address space locked.

Open: it omits threads that the daemon may not trace or that have a tracer, and
[some kinds of wait](futex_waiter_not_restarted.md).

**Cost.** A remote wake takes up to 250 ms, or 5 s for a new process. While such a file is mapped, the daemon
reads the state of its users' threads every 250 ms, and the mappings of all processes every 5 s (counted).
Those scans took 20% of the machine in a [chaos run](chaos_run_stalls_opens.md), so each daemon limits them to 1% of a CPU.

**Test.** `regressions/remote_semaphore_post_ignored.py`, `remote_condition_variable.py`.
