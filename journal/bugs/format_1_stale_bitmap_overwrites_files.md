# On format 1, reverted bitmaps let new files overwrite old ones

**Found by:** A model that read the open faults. Another model reproduced it.

**Symptom:** After the bitmaps and group headers had reverted, a new file took the blocks of an old one.

**Cause:** Format 1 has no sums of its bitmaps. A dropped write is [read back](lost_inode_write_reverts_file.md), but one that reverts later, or that 1.2.1 has lost, is not.

**Fix:** The counts are redundant. Before its first claim from a bitmap, and in the conversion, a node compares its clear bits with the header, and skips the group on a mismatch.
Before its first claim at all, it checks that the headers have at least as many allocated units as the slots count as used, and otherwise claims nothing.

That check takes no lock. The space lock in EX would make it exact, but would empty all pools and end a grace period at each mount. Beside other members, a mismatch therefore counts only
once it has stayed unchanged during [20 s of their heartbeats](audit_refuses_healthy_volume.md). Not covered: a reversion after the checks, one that is smaller than the pools or keeps the counts, and a slot table that reverts with the same number of entries.
Format 2 omits the second check, since it restores slot headers from copies that can be older, so it misses a bitmap that reverts with both copies of its header.

**Cost:** On format 1, the first claim after a mount or an upgrade reads up to all group headers, and the first claim from a group its bitmap: up to 4,096 sectors and 1.7 MB on 200 TB (counted).

**Test:** The scenario, and `LostAllocationTest`, whose last test is an expected failure on format 2.
