# On a full volume, a file that is removed during a restart is freed while open

**Found by.** Models that reviewed [the grace period](adopter_restart_frees_open_orphan.md). Another model reproduced it.

**Symptom.** `pread` of an fsynced, open file gives `ESTALE` after the restart of its daemon.

**Cause.** A lack of space ends the wait of every file that was removed during the grace period, since no node knows which of them the failed
one had open.

**Fix.** Not reached. Keeping them all gives a [false `ENOSPC`](grace_period_false_enospc.md) after each failure. A fix needs a record of the
open files that outlives their node.

**Cost.** None.

**Test.** `known_issues/full_volume_frees_removed_file.py`.
