# After a crash of all daemons, one ENOSPC freed open orphans

**Found by.** An independent tester who reviewed [the grace period](adopter_restart_frees_open_orphan.md), a model.

**Symptom.** `ESTALE` on the node that restarted second.

**Cause.** The first node had seen no failure, and a lack of space ends the period of a new incarnation.

**Fix.** A rejoin counts as a failure. On a new mount that joins after the replay, a lack of space still
ends the period. [An unmount](new_mount_frees_open_orphan.md) does not.

**Cost.** None.

**Test.** The scenario.
