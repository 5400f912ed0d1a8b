# An untraced io_uring write that fails with EFAULT truncates the file

**Found by.** The model that fixed [failed_ring_write_truncates](failed_ring_write_truncates.md) noted it. Another model reproduced it.

**Symptom.** Under protocol 1.1, 7,000 bytes that another node had fsynced became 0.

**Cause.** The kernel truncates to its cached size after the failure. No WRITE precedes that SETATTR and the
caller is not in `/proc`, so the daemon takes it for an `ftruncate`.

**Fix.** A truncation that can be such a rollback runs only if it keeps the size, under the inode lock. Otherwise
the daemon refreshes the cached size and answers `EINTR`, which the kernel ignores for a rollback. That also covers
a traced process with an `IORING_OP_FTRUNCATE`.

**Cost.** A real `ftruncate` of such a caller to an outdated cached size fails once with `EINTR`.

**Test.** `regressions/uninspectable_efault_write_truncates.py` and `uninspectable_calls_after_remote_change.py`.
