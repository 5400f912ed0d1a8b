# A disk outage beside lost nodes fails calls

**Found by:** An independent tester, a model.

**Symptom:** The disk pauses for 45 s while half of the nodes are stopped, and a call on a healthy `soft` mount gives `EIO`.

**Cause:** A node without the disk cannot tell that from its own eviction.

**Fix:** None. [The opposite error](soft_mounts_evicted_together_hang.md) is fixed.

**Cost:** None.

**Test:** `known_issues/stalls/disk_outage_beside_lost_node_gives_eio.py`.

## Why no node can tell

Take a set S of nodes, and two histories. In the first, the whole disk hangs, and the nodes outside S lose their power. In the second, the controller that serves S hangs, the network separates S from the others,
and those evict S. Each node of S sees the same in both: no disk command completes, S answers, and the others are silent. The promises require an endless wait in the first history and `EIO` in the second, so one of them
fails for any rule. This also covers `long_disk_outage_beside_one_lost_node_gives_eio`, where S lacks one node. The second history was run with 2 of 4 nodes, and gave `EIO` after 30 s. The rule prefers the error, since `hard` gives the wait, and no option would give the timeout.

The state of the disk's transport separates only some histories: it is up in both of these. On SCSI, the error handler also resets a transport whose commands time out after 30 s, which is when the evidence would be needed.
