# The late copy of a heartbeat hid a renewal

**Found by:** A model that read the open faults. Another model reproduced it in the simulator.

**Symptom:** A node had a full lease from a heartbeat that a late write had replaced with the previous one. An observer that reads that one before and after takes
the lease for expired.

**Cause:** Only a heartbeat that was still pending counted as able to land again.

**Fix:** After a heartbeat that may have been repeated, the next ones count as overtaking until one has stayed on the disk for a second. An observer has then seen
another content, or has a gap in its reads, after which it now waits for a whole lease.

The first attempt gave no lease in that second. A read after a long pause of the disk then took 1,127 ms, and `DiskStallTest` allows 1,000. So each read that
returns the heartbeat gives 100 ms, which every fencing of a node that may still run waits for. Not covered: two late copies of one heartbeat, and a coordinator of 1.3.0 during those 100 ms.

**Cost:** Such a fencing takes at least 113 ms, and 1 s more after a gap. While every heartbeat counts as repeated, as on NVMe with a latency of 1 s, a node has no lease.

**Test:** `LateWriteTest.HeartbeatAfterARepeatedOneRenewsNoLeaseUnlessItStays`.

**On a slow disk.** From a latency of about 0.9 s, the write, the second on the disk and the read take longer than the lease, which counts from the issue of the write. So the lease
lapses once after a repeated heartbeat, and calls wait. It cannot count from the read, since the bound of an observer starts when that first sees the heartbeat.
`LateWriteTest.RepeatedHeartbeatOnASlowDiskInterruptsTheLeaseOnlyBriefly` bounds the lapse at a latency of 1 s, and shows that no node is evicted.
