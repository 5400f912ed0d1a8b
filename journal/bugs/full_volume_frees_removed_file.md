# On a full volume, a file that is removed during a restart is freed while open

**Found by.** Models that reviewed [the grace period](adopter_restart_frees_open_orphan.md). Another model reproduced it.

**Symptom.** `pread` of an fsynced, open file gives `ESTALE` after the restart of its daemon.

**Cause.** A lack of space ends the wait of every file that was removed during the grace period, since no node knows which of them the failed
one had open.

**Fix.** The supervisor [claims the references](../reference-claims.md) of its mount.

**Cost.** See there.

**Test.** `regressions/space/full_volume_frees_removed_file.py`.
