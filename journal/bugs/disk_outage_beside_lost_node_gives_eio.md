# A disk outage beside lost nodes fails calls

**Found by:** An independent tester, a model.

**Symptom:** The disk pauses for 45 s while half of the nodes are stopped, and a call on a healthy `soft` mount gives `EIO`.

**Cause:** A node without the disk cannot tell that from its own eviction.

**Fix:** None. [The opposite error](soft_mounts_evicted_together_hang.md) is fixed.

**Cost:** None.

**Test:** `known_issues/stalls/disk_outage_beside_lost_node_gives_eio.py`.
