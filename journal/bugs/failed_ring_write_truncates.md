# A failed io_uring write truncated another node's data

**Found by:** The reviewer of the size and append fixes, a model.

**Symptom:** After `ENOSPC` or `EFAULT`, 7,000 fsynced bytes became 0.

**Cause:** The kernel truncates to its cached size after a failed asynchronous write. The daemon recognized that
for io_uring only after a WRITE with `O_DIRECT`.

**Fix:** It refuses each truncation by io_uring unless a ring of the process has `IORING_OP_FTRUNCATE`, and records
every failed WRITE. After `EFAULT`, which sends no WRITE, a caller that is untraced or has such an entry needed
[another fix](uninspectable_efault_write_truncates.md).

**Cost:** An untraced caller's own `ftruncate` to the cached size, right after its failed write, fails once with
`EAGAIN`.

**Test:** `tests/scenarios/regressions/sizes/failed_ring_write_truncates.py`.
