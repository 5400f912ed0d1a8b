# Damage to the index of the dead lists leaks the space of snapshots (open)

**Found by:** The developer of the snapshots, a model, from the design.

**Symptom:** The destruction of a snapshot frees nothing that was retained before the damage, until `fsck --repair`.

**Cause:** The index and the blocks of the lists have no copy.

**Fix:** None, and none was built. All eight pointers of record 0 are in use, and release 1.3.0 would not update a copy, so one needs a new format.
Computing the lists again needs the owners of all blocks, which only the offline repair finds.

**Cost:** None.

**Test:** `known_issues/repair/damaged_dead_list_index_leaks_space.py`, an expected failure.
