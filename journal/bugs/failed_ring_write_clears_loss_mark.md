# A failed io_uring write ended the mark of a loss

**Found by:** An independent tester, a model.

**Symptom:** After a write had failed with `EFAULT`, a file that had lost all its deferred writes read as empty, and could be renamed.

**Cause:** The kernel undoes a failed asynchronous write with a truncation to the unchanged size, which the daemon cannot tell from `IORING_OP_FTRUNCATE`. A
truncation to the lost offset ends the mark.

**Fix:** [The size now exceeds the offset](tar_archives_lost_file_as_empty.md). For an empty file that 1.3.0 has marked, the ambiguous truncation fails with
`EIO`.

The script of the tester wrote to a new file without a disk. That write now waits for its commit, so the scenario lets a node with 1.3.0 lose the data.

**Cost:** None.

**Test:** `tests/scenarios/regressions/recovery/failed_ring_write_clears_loss_mark.py`.
