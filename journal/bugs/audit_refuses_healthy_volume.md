# On format 1, a disk pause made a node refuse all allocations

**Found by:** A tester (a model). It was a regression of [an unreleased fix](format_1_stale_bitmap_overwrites_files.md), e1fdfaab.

**Symptom:** A node stopped between the writes of its slot header and its group header, and the disk paused for 21 s. Another node then gave `EIO` for every allocation until its next mount, on an intact volume.

**Cause:** The check of the group headers took a mismatch for final after 20 s by the clock, assuming that a silent member had been evicted. None is during a pause of the disk, or while fencing fails.

**Fix:** A mismatch is final only once the check has seen 20 s worth of different heartbeats from each other member. A silent member therefore delays it until its recovery.

**Cost:** One read of the heartbeats every 250 ms during a mismatch.

**Test:** `regressions/space/audit_refuses_healthy_volume.py`.
