# An orphan wrote after a lost lock if the kernel had dropped its fork event

**Found by:** Listed among the known issues of 1.3.0. A model reproduced it with a smaller socket.

**Symptom:** The orphan of a former lock holder created a directory. The daemon only logged the overflow.

**Cause:** Without its event, the orphan looked like a child of init.

**Fix:** After an overflow, each process that has started since the oldest queued event has an unknown origin. The start time decides, because the identifiers
wrap around within such a gap. Whenever a holder is denied, so is each such process whose parent is an ancestor of a denied one.

The same rule was not extended to a daemon that gets no events at all: every later job of the holder's dispatcher would be denied, and through those every further one.
That needed [another source](lost_lock_orphan_in_pid_namespace.md).

**Cost:** One listing of `/proc` per overflow. An unrelated job that started during the gap is denied too if it has such a parent.

**Test:** `regressions/locks/lost_lock_unreported_orphans.py`.

## A race in the first fix

The scenario failed once in a loaded run of all tests: after the eviction, both orphans could write. By reading, an orphan of unknown origin
was denied only once the scan had reached its former parent, and did not wait for that. Such a caller now waits for the scan of all processes, and 21 runs
at a load average of 100 to 200 passed. It still passes if the scan of the holder itself blocks.
