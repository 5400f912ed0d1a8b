# `link` of a replaced name mostly failed in a 32-bit program

**Found by:** An independent tester, a model.

**Symptom:** 57% to 75% of the calls gave `ENOENT`, although the name always existed.

**Cause:** The table of 32-bit system calls lacked `link` and `linkat`, so the daemon did not link the replacement.

**Fix:** [The table has them](i386_munmap_hides_loss.md).

**Cost:** None.

**Test:** `regressions/names/i386_link_gives_enoent.py`.
