# `snapshot destroy --wait` gave `ENOSPC` after it had freed the space

**Found by:** A tester, a model.

**Symptom:** As in the title, on a full volume with another snapshot.

**Cause:** It also waited until all members had moved their entries for the other snapshots to the dead lists, which could not grow.

**Fix:** It ignores that error of a member, which frees its unneeded entries in any case, and waits for all others. A diff still needs the complete lists.

A tester, a model, found that the wait also failed at once beside a node that was mounting, leaving or being recovered. It now repeats the request for 60 s, as a diff does.

**Cost:** None.

**Test:** `SnapshotRetentionTest.WaitForADestructionSucceedsWhileAnotherListCannotGrow` and `regressions/backup/destroy_wait_fails_beside_lost_node.py`.
