# A joining node's table overwrote moved inodes

**Found by:** An independent tester, a model.

**Symptom:** A node joined between the two views of a move whose destination was the table of an unused slot. It got
that slot, and 5 fsynced files gave `EIO` for good.

**Cause:** `list_unavailable_ranges()` had the location of a redirection, but not its destination.

**Fix:** It has both, for the choice of a slot and for the allocation of spare space.

**Cost:** None.

**Test:** The scenario `joiner_overwrites_redirected_inodes`.
