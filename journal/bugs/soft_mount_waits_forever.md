# Calls on an evicted soft mount never timed out

**Found by:** An independent tester of membership, a model.

**Symptom:** After the former peers of a cut-off node had been remounted, `statfs` on it had no result after 75 s.

**Cause:** A node without the disk tells an outage of the whole disk from its own eviction by whether its peers
acknowledge it. Peers that refused connections did not count, so its own vote won.

**Fix:** A peer that had been silent for 5 s before it began to refuse still counts as silent. A peer that ends within 5
s of the eviction cannot be told from one that died during an outage, and calls then still wait.

**Cost:** None.

**Test:** `soft_mount_waits_forever`.
