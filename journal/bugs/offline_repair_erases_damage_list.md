# An offline repair erased the list of damaged files

**Found by:** A model that read the open faults.

**Symptom:** After `fsck --repair`, the health was `ok` although listed files still gave `EIO`.

**Cause:** The repair erased all system files but the limits and the snapshot table. It cannot correct damaged data.

**Fix:** It writes the entries of the remaining files again, and a node checks each one anew. Keeping the file itself would also have kept the entries of groups and of unfinished repairs, which no node drops by itself.

The repair also no longer calls a new `lost+found` unreadable in snapshots. For a recreated directory it names the snapshots that can have it. It cannot tell which do: the lost inode had the only link to its copies.

**Cost:** An interrupted repair, or one without a free block, still loses the list. It says in any case that a scrub lists the damage again.

**Test:** `OnlineRepairTest.OfflineRepairKeepsOnlyTheDamagedDataInTheList`.
