# A POSIX lock stays after a dup2 during its wait

**Found by.** The model that fixed [posix_lock_outlives_process](posix_lock_outlives_process.md) noted it. Another model reproduced it.

**Symptom.** `F_SETLKW` failed with `EBADF`, but the lock excluded another node.

**Cause.** No unlock reaches the daemon. At the FLUSH, the descriptor's number already refers to the same file
again, so the daemon takes it for open.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/posix_lock_leaks_after_dup2.py`.
