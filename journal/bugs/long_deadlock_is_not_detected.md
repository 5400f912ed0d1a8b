# A cycle of over 10 lock waits got no EDEADLK

**Found by:** A model that read the documented limits.

**Symptom:** All of its processes hung.

**Cause:** A probe lists the waits that it has passed, and the protocol allows 10. Linux has the same limit.

**Fix:** The list only has to identify the first wait, the last one and the route, so a longer one keeps a hash of its middle. The messages are unchanged; a node of 1.3.0 still ends such a probe.
A wait now forwards only rounds that are newer than its last one, since the length no longer ends two probes that circle through older waits.

**Starvation** of an exclusive lock by shared ones is unchanged. As in Linux, a shared request must be granted while no conflicting lock is held: delaying it behind a waiter
would deadlock a holder that waits for a second reader.

**Cost:** A chain of N waits sends up to N² / 2 probes in 4 s, instead of 10 N.

**Test:** `FileLockManagerTest.OnlyTheWaitThatClosesALongCycleFails`.
