# A restart that takes over 25 s loses open orphans

**Found by.** Models that reviewed [the grace period](adopter_restart_frees_open_orphan.md). Another model reproduced it.

**Symptom.** `pread` of an fsynced, open file gives `ESTALE` after the restart of its daemon.

**Cause.** The grace period ends 25 s after the recovery.

**Fix.** The supervisor [claims the references](../reference-claims.md) of its mount.

**Cost.** See there.

**Test.** `regressions/space/slow_restart_frees_open_orphan.py`.
