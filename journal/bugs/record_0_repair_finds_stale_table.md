# The search for the snapshot table found earlier versions

**Found by** an independent tester, a model, in the first version of an earlier fix.

**Symptom.** After damage to record 0, `fsck --repair` gave the snapshots up, or restored deleted quota limits.

**Cause.** The [search](damaged_record_0_loses_snapshots.md) assumed that freed versions are in free blocks. A snapshot retains unwritten extents, whose blocks keep their old content.

**Fix.** It omits the blocks that the slot tables and the dead lists retain. Of the indexes of dead lists that it finds, it takes the one that accounts for the most blocks.

**Cost.** That repair also reads the dead lists.

**Test.** `tests/scenarios/regressions/damage/record_0_repair_finds_stale_table.py`.
