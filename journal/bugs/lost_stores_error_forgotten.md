# A tree walk erased the error of lost stores

**Found by.** Listed as a known fault; an independent tester, a model, wrote the scenario.

**Symptom.** After a crash of the daemon and 20,000 lookups, `fsync` and `rename` published 1 MiB of zeros.

**Cause.** The loss was keyed by the kernel's inode, and erased at its FORGET.

**Fix.** An unreported loss is also kept by `InodeId`, in the recovery memory and in the optional handover
section `fuse.unreported_losses`. A return to 1.2.0 or 1.1.1 keeps only those of inodes that the kernel knows.

**Cost.** About 200 bytes for each file with an unreported loss, until the unmount if it is never synchronized
(estimated).

**Test.** `regressions/lost_stores_error_forgotten.py`.
