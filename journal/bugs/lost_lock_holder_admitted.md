# A parent's open admitted a process that had lost its lock

**Found by:** An independent tester, a model.

**Symptom:** After a rejoin and a probe by its dispatcher, the former holder overwrote the output of the
current one.

**Cause:** Each descendant of a process that had reopened the file counted as having inherited the new
descriptor.

**Fix:** Before the first classification after a loss, the barrier lists the existing processes. Those, and
the children of a process that closes an old descriptor, inherit no admission. A mapping counts like a
descriptor. The children of a new holder keep their admission when it exits. A scan of all descriptors of the
machine was rejected, because an unrelated blocked process would stall all changes. That left a child that another thread
of the holder forked after the loss, and that a subreaper adopted which had reopened the file. The [fork events](../recorded-losses.md#processes-that-lose-a-lock)
have since closed that gap.

**Cost:** By count: one listing of `/proc` per loss, and one of the caller's children per `close` of such a
file.

**Test:** `tests/scenarios/regressions/locks/lost_lock_holder_admitted.py`, `lost_lock_inheritance.py` and `lost_lock_thread_child.py`.
