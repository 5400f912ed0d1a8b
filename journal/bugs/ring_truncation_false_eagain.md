# IORING_OP_FTRUNCATE failed with EAGAIN on a busy ring

**Found by:** The second reviewer of the FUSE fixes, a model.

**Symptom:** 200 of 200 truncations failed. A regression of
[failed_ring_write_truncates](failed_ring_write_truncates.md).

**Cause:** A truncation whose queue entry had been reused was taken for the rollback of a failed write.

**Fix:** A truncation to a size that the kernel cannot have cached is executed, unless a WRITE of the open file has
failed. One to the cached size still gets `EAGAIN` if its entry is gone: it equals the rollback after `EFAULT`,
which would remove data of other nodes.

**Cost:** None.

**Test:** `tests/scenarios/regressions/sizes/ring_truncation_false_eagain.py`.
