# A repair allocated withheld blocks

**Found by:** An independent tester, a model.

**Symptom:** `fsck --repair` put a rebuilt bucket into the withheld pool of an evicted node, whose late write then
destroyed it.

**Cause:** `RepairAllocator` did not know the quarantine.

**Fix:** It skips withheld blocks. Records need nothing, since the repair follows their redirections.

**Cost:** One binary search per allocation.

**Test:** The scenario `fsck_allocates_withheld_blocks`.
