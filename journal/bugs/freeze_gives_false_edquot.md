# A freeze gave a running call a false `EDQUOT`

**Found by:** A tester (a model), who reviewed the [suspension of background work](background_work_changes_frozen_volume.md).

**Symptom:** A `fallocate` that waited for the quota of files that another node had just closed gave `EDQUOT` when a freeze began.

**Cause:** That node had no running call, so it suspended its reclaim at once. The collection of the orphans then waited in vain.

**Fix:** A collection lets the reclaim run despite the freeze, which cannot complete before the collecting call. Before it answers, the node waits for the removals that have started, and checkpoints.
Suspending the reclaim only once all members have drained their calls would need a second round of the freeze, which release 1.3.0 does not send.

**Cost:** The freeze takes as long as that call.

**Test:** The scenario.
