# A busy node whose kernel blocked a lock was never evicted

**Found by:** Models that read the rules for [stuck nodes](../slow-nodes.md#stuck-nodes). Another model reproduced it in the simulator.

**Symptom:** Another node waited for the lock without a bound.

**Cause:** Three things. Any pending disk command counted as progress of the holder. Any wait of over 1 s for another node excused it, also if that was
for a different lock each time. And the lock of a file's pages was no obligation.

**Fix:** A downconversion records its wait for the kernel, which no disk command explains. After 60 s, only a wait of 10 s excuses an obligation, since that can be for a stuck node.
The lock of the pages is an obligation. Conversely, the wait for room in the slot table now counts as one for other nodes, which may hold the orphans; it could have a healthy node evicted.

Beside successive waits, the eviction takes over 80 s. The kernel's wait can be for any local call, so no wait can be ruled out by its lock. A shorter limit would evict healthy nodes in the
[stalls of 55 s](chaos_run_stalls_opens.md) of an overload.

One deadline for all holders was not built. A [preallocation](preallocation_stalls_remote_truncation.md) or a repair can hold a lock for longer than any deadline within 30 s, and would be evicted at each attempt.
So a call that hangs with a lock on a node that is never idle stays undetected.

A failed link excuses a holder only while it lasts, and after 2.5 s one of its ends is evicted. So a flapping link multiplies the time, but does not make it infinite (from reading).

**Cost:** A busy node whose kernel blocks a downconversion for 22 s loses its file locks, as an idle one does after 14 s.

**Test:** `StuckHolderTest.DiskCommandsDoNotHideABlockedKernel`, `.WaitsForAnotherLockDoNotHideABlockedKernel`, `.EvictsAStuckHolderOfPages` and `SlotTableTest.WaitForRoomIsAWaitForOtherNodes`.
`StuckHolderTest.WaitsForAnotherLockDelayNoEviction` is an expected failure.
