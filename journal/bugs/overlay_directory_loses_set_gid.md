# A new directory in an overlay did not inherit the set-group-ID bit

**Found by:** A model that added `mkdir` and default ACLs to the comparison with tmpfs.

**Symptom:** A directory that replaced a removed name of the lower layer lacked the bit, if its parent had a default ACL and its creator was outside the group.

**Cause:** A regression of [an earlier fix](overlay_wrong_set_id_bits.md), which clears the bit for each ACL from such a thread. `ovl_create_over_whiteout` sets the inherited ACL in a call of its own.

**Fix:** That request has the user of the thread and the group of the file, instead of those of the mounter, and then keeps the bit. A mounter with exactly those looks the same,
so a file that the group can execute still loses it.

**Cost:** None.

**Test:** `regressions/permissions/modes_match_local_filesystem.py`, with seed 0.
