# A 32-bit program lost its stores silently in `munmap`

**Found by:** An independent tester, a model.

**Symptom:** After an eviction, the job exited with 0 and its file had zeros. A 64-bit build gets `SIGBUS`.

**Cause:** The table of 32-bit system calls lacked `munmap`.

**Fix:** It has `munmap`, `link`, `linkat` and `fallocate`. A comparison with all `SYS_` constants of `src/fuse` left only those
of `lookup_caller.cpp`, and calls that the daemon makes itself.

**Cost:** None.

**Test:** `regressions/mapping/i386_munmap_hides_loss.py`.
