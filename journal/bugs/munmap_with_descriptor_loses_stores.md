# A job exited with 0 after its stores were lost

**Found by:** An independent tester, a model.

**Symptom:** A job filled a mapping on a node that had lost its disk, called `munmap` and exited without `close`. Its status was 0, and other nodes read zeros.

**Cause:** The error went to the FLUSH of the exit, whose result the kernel discards.

**Fix:** That FLUSH now waits for the rejoin, and makes reads of the file give `EIO`, as after a loss of deferred writes. It does not if the exit
status shows a failure, or on disk format 1. The first version also exempted files with locks or with another `O_RDWR` descriptor, and missed jobs
without a descriptor: see [exit_hides_lost_stores](exit_hides_lost_stores.md).

A signal was rejected: at the FLUSH the exit status is final, and before it the program can still call `fsync`.

**Cost:** The whole file is unreadable until it is rewritten or accepted with `sync FILE`. A `close` during a write-back reads one file of `/proc` (counted).

**Test:** `regressions/mapping/munmap_with_descriptor_loses_stores.py`.
