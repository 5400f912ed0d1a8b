# A removal under a snapshot stalled a full volume for 30 s

**Found by:** An independent tester, a model.

**Symptom:** After `rm` of a file with 42,000 extents, `touch` of another file took 30 s.

**Cause:** Changes wait for the cleaner above 4,096 retained entries, and kept their reserved blocks meanwhile. The cleaner needed
those blocks, and retried for 30 s since they count as free.

**Fix:** A change waits for the backlog before it reserves, and not afterward.

**Cost:** The backlog can exceed its limit by the changes that were already reserving. The limit of the slot table still applies.

**Test:** `regressions/backup/removal_under_snapshot_stalls_node.py`.
