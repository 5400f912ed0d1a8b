# A cycle of POSIX locks between nodes hangs under protocol 1.1

**Found by:** Listed among the open faults of 1.2.0. A model reproduced it.

**Symptom:** Neither of two `F_SETLKW` calls gets `EDEADLK`.

**Cause:** The deadlock probe is a message of protocol 1.2.

**Fix:** None within protocol 1.1, and nothing was built. Its queries and snapshots have ranges and modes, but no owners. A node therefore receives
the same messages whether one remote process holds byte 1 and awaits byte 0, which is a deadlock, or two processes do, which is none. An error after a timeout
would fail the second case too. Sending owners is a new protocol, which 1.2 is. A signal ends the wait, and finalizing the upgrade enables the probes.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/old_protocol_deadlock_undetected.py`.
