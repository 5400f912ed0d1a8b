# A kill in `fallocate` withheld its whole range

**Found by:** An independent tester, a model.

**Symptom:** A kill between the claim of 850 MiB and the commit of its extents withheld 853 MiB.

**Cause:** The claim went through the pool, although no write can be in flight to blocks that become unwritten extents.

**Fix:** In format 2, a claim above one batch is listed as surplus and bypasses the pool (`UnwrittenBlocks`). Smaller
steps were rejected: they would take ten times the commits. A trim, whose discards can be in flight, now lists 64 MiB at
a time instead of 1 GiB. Format 1 has no such entry, and keeps the old way.

**Cost:** A preallocation saves the commit of its claim. A trim takes up to 16 times as many batches above 1 TiB
(counted).

**Test:** The scenario `kill_in_fallocate_withholds_its_range`.
