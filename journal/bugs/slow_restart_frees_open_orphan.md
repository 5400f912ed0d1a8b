# A restart that takes over 25 s loses open orphans

**Found by.** Models that reviewed [the grace period](adopter_restart_frees_open_orphan.md). Another model reproduced it.

**Symptom.** `pread` of an fsynced, open file gives `ESTALE` after the restart of its daemon.

**Cause.** The grace period ends 25 s after the recovery.

**Fix.** Impossible in general. The other nodes cannot tell a slow restart from a dead node, whose orphans they must free within 60 s of
its fencing. A longer period was not tried: it would leave no time for a second recovery within that bound.

**Cost.** None.

**Test.** `known_issues/slow_restart_frees_open_orphan.py`.
