# A node without the snapshot table overwrote the snapshots that others served

**Found by** an independent tester, a model.

**Symptom.** A snapshot showed later data, and the next diff was empty.

**Cause.** A starting node logged the loss and ran in epoch 0, while another member had the table cached.

**Fix.** If the [offline repair can restore the table](damaged_record_0_loses_snapshots.md), the node does not start. If both copies are damaged, it takes the locks of the table in EX and
clears the pointers before its first change, so that no member serves the snapshots, also if the blocks become readable again.

**Cost.** After damage to record 0 of a volume with snapshots, no node can mount or rejoin before an offline repair. A mount with
`-o snapshot` can, since it changes nothing (`damaged_record_0_keeps_copy_readable.py`).

**Test.** `tests/scenarios/regressions/damage/damaged_record_0_changes_snapshot.py` and `SnapshotFsckTest.ServesNoSnapshotOnceANodeRunsWithoutTheTable`.
