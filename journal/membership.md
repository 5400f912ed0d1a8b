# Membership mechanisms

Decisions that the design left open. The rejected options were rejected by reasoning and not built.

| Problem | Rejected | Chosen |
|---|---|---|
| Who watches the coordinator | Everyone reads all heartbeats: 1 GB/s at 1,000 nodes. A few deputies: they can die with it. | Everyone reads one sector, which also announces missed views. Under 3 MiB/s in total. |
| View distribution | The whole view to everyone: about 100 MB per change at 1,000 nodes. | A delta, with the disk as the fallback. The disk record is the delta from the empty view, so there is one codec. |
| A read returns a view whose write a power loss then undoes | Flush after reading: the power can fail between the two. | Members act only on an announced epoch. A new holder flushes before it reads. |
| Order of commit and preemption in an eviction | Preempt first: shards stay on a dead master for as long as the preemptions take. | Commit first, without a replayer. The assignment of a replayer is the record that fencing is complete. |
| Cold start | Admit first, then recover as usual: no slot is free if all were in use. | Recover as a non-member, and commit views as a sign of life. |
| Everyone leaves at once | Leave requests to the coordinator: each successor starts with none and leaves at once, up to N handovers. | A flag in the heartbeat, which any coordinator sees. |
| A refused connection | Evict at once: a firewall that rejects would let an isolated node depose the coordinator. | Also require 1 s without a heartbeat. The lease wait is longer, so replay starts no later. |
| Partition above 64 members | A plain vertex cover: it evicts the 64 masters and the coordinator instead of a minority of 68. | First evict partitioned members, if the coordinator reaches at least half. |

## Evidence

4,000 random schedules of 60 faults on 2 to 7 nodes found no violation. Eleven bugs were then planted,
one at a time, and ten failed a test. The survivor counted a disk pause as silence. It passed because
the simulated disk resumed every node in the same instant; the test now resumes one node 3 s late and
catches it. Three of the ten (no reread after the preemption, lease from the completion of a write,
acting on an unannounced view) were caught only by directed tests, not by 100 random schedules.
