# Stores to retained blocks were lost on a full volume

**Found by:** An independent tester, a model.

**Symptom:** A job had loaded the pages of a mapped file that was in a snapshot. After the volume had filled, only 512 of its 8,192 stores were kept, and
`msync` gave `ENOSPC`.

**Cause:** A page fault reserved space for holes. For retained blocks it only checked that space was free at that moment.

**Fix:** The fault reserves a block for each retained one, and during the creation of a snapshot for each written one. Each member flushes its writable pages
before the new epoch, since they have no such block, and again after it, since a write-back in between uses the block up. A page that is written back in between
and stored to again before the second flush still relies on the reserve of the groups.

**Cost:** A snapshot drops the writable pages of all nodes twice, and waits for their stores. Retained pages count toward the 256 MiB of pages with reserved
space (from the code).

**Test:** `regressions/mapping/snapshot_on_full_volume_loses_stores.py`, and `snapshot_after_load_loses_stores.py` for a snapshot that follows the loads.
