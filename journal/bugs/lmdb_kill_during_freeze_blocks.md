# A killed LMDB writer left its mutex locked

**Found by:** A tester (a model).

**Symptom:** A process was terminated in a write transaction while the page of `lock.mdb` was unavailable for 2 s, in a freeze or beside a paused node. No node failed, but
all later writers waited in `FUTEX_WAIT` for good. Release 1.3.0 has the bug with the paused node.

**Cause:** The exit faults on the page of each robust mutex to set `FUTEX_OWNER_DIED`. `end_waits_of_killed_callers()` still saw the fatal signal of the process,
and answered that READ with `EINTR`. The kernel then skips the mutex.

**Fix:** The page READ of a thread with `PF_EXITING` is not abandoned.

**Still open:** the mutex stays locked if that READ fails otherwise, as at the timeout of a `soft` mount, or if the request memory is full and its INTERRUPT is unread (from reading).

**Cost:** A killed holder of a robust mutex exits only when that page is available, so after the thaw of a freeze. On a `soft` mount without its disk, a tester measured 150 s instead of 32 s,
probably since the exit faults several times. `umount` fails meanwhile.

**Test:** `regressions/mapping/lmdb_kill_during_freeze_blocks.py`.
