# One damaged bit in record 0 lost all snapshots and quota limits

**Found by** an independent tester, a model.

**Symptom.** The mount succeeded without them, the health was `ok`, and `fsck --repair` restored neither.

**Cause.** Both copies of each file were reachable only through record 0.

**Fix.** The offline repair finds the two files among the allocated blocks without an owner. A node that replaces the record stores `kLostPointer` and lists the damage, so the repair still
searches. It does not search for the table after release 1.3.0 has replaced the record, since that release has then overwritten the snapshots.

A copy of record 0 would avoid the outage, but release 1.3.0 would not update it, and a stale snapshot table is worse than none. It needs a new format.
Without snapshots, a zeroed record 0 looks like that of a new volume, unless [the superblock says otherwise](erased_record_0_is_not_reported.md). The repair therefore
also searches for the limits if there are none and blocks have leaked (`erased_record_0_loses_limits.py`).

**Cost.** That repair reads all blocks that only snapshots have.

**Test.** `tests/scenarios/regressions/damage/damaged_record_0_loses_snapshots.py` and `SnapshotFsckTest.RestoresTheTableAfter*`.
