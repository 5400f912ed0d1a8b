# A write to preallocated space on a full volume can lack its checksum

**Found by** an independent tester, a model.

**Symptom.** 12 of 20 such files returned a flipped bit without an error.

**Cause.** Checksums need extent nodes, which `fallocate` does not reserve. Once the reserve is low, the write omits them.

**Fix.** `fallocate` splits its range into leaves with room for all checksums, one per 3 MiB, and a write that finds that room never omits them. Such leaves are neither merged nor moved into the inode.
`ENOSPC` was rejected: it would break the guarantee of `fallocate` in plain use, and end mapped writers with `SIGBUS`.

The first version had three faults. The nodes took space that `df` had offered to the call, so a call that needs nearly all free space now omits them. Scattered writes used up the room while the volume had
exactly no free block, so such a write now counts as one on a full volume. And files of release 1.2.0 kept a node that a write on a low reserve had only borrowed, which drained the reserve.

**What remains.** Some ranges have no such leaves, and depend on the reserve as before: those of release 1.3.0, that last call, and single calls above 4 GiB. For those, one TiB would write 1.3 GiB
of nodes, and keep them in memory. So can a leaf that scattered writes or snapshots have filled earlier. An overwrite of data from format 1 on a full volume adds no checksum either.
A volume that 1.3.0 has filled has no block for those nodes, so only the rejected `ENOSPC` could help there. On others, a walk over all files could add them in advance; it was not built.

**Cost.** One block per 3 MiB, and per file above about 230 KiB, which the writes would take anyway. Three alternating runs on a busy machine, with a disk latency of 500 us:

| Create and `fallocate` | Before | After |
|---|---|---|
| 384 KiB | 2.9 to 3.3 ms | 4.3 to 4.6 ms |
| 64 MiB | 5.3 to 5.5 ms | 8.2 to 8.8 ms |
| 4 GiB | 85 to 110 ms | 301 to 307 ms |

**Test.** `tests/scenarios/regressions/damage/preallocated_write_lacks_checksum.py` and `PreallocationTest.WritesOnAFullVolumeGetChecksumsWithoutTheReserve`.
`known_issues/repair/old_preallocation_lacks_checksum.py` is an expected failure.
