# Truncations stalled the appends of O_RDWR descriptors

**Found by:** The reviewer of the late fixes, a model.

**Symptom:** With appenders on two nodes and a truncation every 100 ms on a third, each process stalled for 1 to 3 s, 8
to 11 times in 12 s.

**Cause:** Most stalls came from a SETATTR after each append beyond the real size. Kernel stacks showed the rest: a
reply pin took the state D of its thread for unfinished work, until its timeout of 1 s. That thread was in a later call,
waiting for the lock of the inode behind an append that waited for the pin.

**Fix:** Only a page READ whose refetch has failed starts the SETATTR. A thread whose `wchan` shows a wait for the lock
of an inode has finished its reply.

**Cost:** By count: one more read of `/proc` per sample of a blocked thread.

**Test:** `tests/scenarios/regressions/sizes/truncation_stalls_appends.py`.
