# A job exited with 0 after its stores were lost

**Found by:** An independent tester, a model.

**Symptom:** A job filled a mapping on a node that had lost its disk, called `munmap` and exited without `close`. Its status was 0, and other nodes read zeros.

**Cause:** The error went to the FLUSH of the exit, whose result the kernel discards.

**Fix:** In part. That FLUSH now waits for the rejoin, and makes reads of the file give `EIO`, as after a loss of deferred writes. It does not if the exit
status shows a failure, if another process of the node has a descriptor with `O_RDWR`, if the file has a byte-range lock, or on disk format 1.

A signal was rejected: at the FLUSH the exit status is final, and before it the program can still call `fsync`.

**Still open:** a job without a descriptor whose `munmap` waits while the daemon crashes. It sends no FLUSH, and the new daemon does not know which processes
mapped the file. Recording them was not attempted: an overflow of that record makes a crash end the mount.

**Cost:** The whole file is unreadable until it is rewritten or accepted with `sync FILE`. A `close` during a write-back reads one file of `/proc` (counted).

**Test:** `regressions/mapping/munmap_with_descriptor_loses_stores.py`, and `known_issues/data/daemon_crash_in_munmap_loses_stores.py` for the rest.
