# An untraced io_uring write that fails with EFAULT truncates the file

**Found by.** The model that fixed [failed_ring_write_truncates](failed_ring_write_truncates.md) noted it. Another model reproduced it.

**Symptom.** Under protocol 1.1, 7,000 bytes that another node had fsynced became 0.

**Cause.** The kernel truncates to its cached size after the failure. No WRITE precedes that SETATTR and the
caller is not in `/proc`, so the daemon takes it for an `ftruncate`.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/untraced_efault_write_truncates.py`.
