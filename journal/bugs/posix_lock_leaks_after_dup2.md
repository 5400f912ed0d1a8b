# A POSIX lock stays after a dup2 during its wait

**Found by.** The model that fixed [posix_lock_outlives_process](posix_lock_outlives_process.md) noted it. Another model reproduced it.

**Symptom.** `F_SETLKW` failed with `EBADF`, but the lock excluded another node.

**Cause.** No unlock reaches the daemon. At the FLUSH, the descriptor's number already refers to the same file
again, so the daemon takes it for open.

**Fix.** If the owner has closed a descriptor of the file during the wait, a [probe](new_job_denied_after_loss.md) after the grant
compares the file handle of the call's descriptor with that of the request. The lock still stays if the daemon may not attach to the caller,
or if the `dup2` falls between the caller's entry into `fcntl` and the arrival of its request. Its next `close` of the file ends it.

**Cost.** By count: two requests for such a wait.

**Test.** `regressions/posix_lock_leaks_after_dup2.py`, and `closed_duplicate_keeps_lock_wait.py` for an unchanged descriptor.
