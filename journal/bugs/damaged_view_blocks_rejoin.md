# A damaged view record kept an evicted node out

**Found by:** An independent tester of the fixes of membership and repair, a model.

**Symptom:** The node was still joining after 140 s.

**Cause:** A regression of the [link check](partial_partition_stall.md), which waited for a member of the previous view
that had unmounted.

**Fix:** A failed check does not count while the other view record is damaged.

**Cost:** A few reads after a failed check.

**Test:** `damaged_view_blocks_rejoin`.
