# Soft mounts that were evicted together never timed out

**Found by:** An independent tester, a model.

**Symptom:** Three of 4 nodes lost the disk and the fourth node, which evicted them. `mkdir` on one of them had no result after 60 s.

**Cause:** A node without the disk took a majority of acknowledging peers as proof of an outage of the whole disk. But a
single member that keeps the disk evicts all others.

**Fix:** Calls wait without a limit only while no witness is silent. With a silent minority, they wait for the first 30 s
after the lease expiry. Without that delay, a call that waits for an isolated node would fail in a disk pause of 25 s.
A call that was waiting before the lease expiry restarts the timeout of all calls, which then fail 60 s after the expiry.

The state of the disk connection cannot replace this rule: it stays open behind a failed uplink, and it closes in a power cycle of the disk.

The witnesses are a sample of 8 members. In a cluster of over 9 nodes, all of them can have been evicted with the node. So after 30 s it also probes 8 further members
every 4 s, and a silent one limits the wait to 90 s. Probing all at once would open a million connections among 1,000 nodes; there, one pass takes 500 s.

**Cost:** A cut-off node sees the same in an outage of the whole disk beside one lost member. If that outage lasts for over 30 s,
calls on `soft` mounts now fail with `EIO`; they used to succeed. `long_disk_outage_beside_one_lost_node_gives_eio` is the expected failure.

**Test:** `soft_mounts_evicted_together_hang` and `LargeClusterDiskOutageTest`.
