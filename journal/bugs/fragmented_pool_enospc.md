# Scratch writes got ENOSPC on fragmented free space

**Found by.** An independent tester, a model.

**Symptom.** With 94 GiB free in many single blocks, scratch writes stalled for 5 s and failed.

**Cause.** Cached scratch data keeps its blocks in the pool, where each fragment is an entry of the slot table. Growth
stops at half of the table.

**Fix.** Once reservations can occupy more than 2,048 entries, scratch writes join the transaction instead of staying in
the cache, and allocations take the smallest ranges, so that the large ones cover the existing reservations. A write now
waits 60 s instead of 5 s if a return of the pool will end the congestion.

**Cost.** On such free space, scratch data beyond 8 MiB per node is written to the disk. The call does not wait for the
commit.

**Test.** `tests/scenarios/regressions/space/fragmented_pool_enospc.py`,
`FragmentedRemovalTest.ScratchDataDoesNotCongestTheSlotTable`.
