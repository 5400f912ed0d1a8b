# Calls on an evicted soft mount never timed out

**Found by:** An independent tester of membership, a model.

**Symptom:** After the former peers of a cut-off node had been remounted, `statfs` on it had no result after 75 s.

**Cause:** A node without the disk tells an outage of the whole disk from its own eviction by whether its peers
acknowledge it. Peers that refused connections did not count, so its own vote won.

**Fix:** A peer that had been silent for 5 s before it began to refuse still counts as silent. A peer that ends within 5
s of the eviction cannot be told from one that died during an outage, and calls then still wait.

**Cost:** None.

**Test:** `soft_mount_waits_forever`.

## Peers that end at once

A node cannot tell whether a refusing peer died during an outage of the whole disk, or evicted it or was replaced by a mount that did. Lowering the
5 s would leave peers that end before the eviction. So any ended member now limits the wait to 90 s after the lease expiry, and the 30 s of the calls follow.

**Cost:** If a daemon ends during an outage of the whole disk of over two minutes, calls on `soft` mounts give `EIO`. They used to succeed.

A node still waits if every member of its view answers and lacks the disk, while a node that it never knew has taken over the volume. That equals an outage in everything that it can observe.

**Test:** `ClusterDiskOutageTest.NodeWhosePeersWereRestartedAtOnceFailsCalls`.

**Expected failure:** `known_issues/stalls/replaced_soft_mount_waits_forever.py` shows the remaining wait.
