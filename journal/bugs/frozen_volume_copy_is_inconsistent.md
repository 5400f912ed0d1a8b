# Stores changed a frozen volume

**Found by:** An independent tester, a model.

**Symptom:** A disk was copied chunk by chunk during a freeze, while a job stored to its mapping. In the copy, that file gave `EIO`.

**Cause:** A freeze dropped the writable pages, but served new ones, and write-backs cannot wait.

**Fix:** During a freeze, a page READ waits for the thaw if a process of its node has a writable shared mapping of the file. Holding the write-backs instead
would have blocked `read` on every node. A failing `thaw` would have broken the backups that take an instant snapshot.

The reclaim of orphans was [stopped later](background_work_changes_frozen_volume.md).

**Cost:** Loads from such a file wait too, since a READ does not show which access caused it. So does `mmap` of it on that node, but [not `sendfile`](freeze_blocks_sendfile.md). In a freeze, each
page READ of a file that is open with `O_RDWR` scans all processes (counted).

**Test:** `regressions/backup/frozen_volume_copy_is_inconsistent.py`, and `freeze_serves_read_only_pages.py` for the reads that must continue.
