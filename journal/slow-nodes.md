# Slow nodes

## Problem

Release 1.2.1 evicted only a node that had stopped. One with a disk latency of 3.5 to 4 s stayed for 73 s and stalled healthy nodes for up to 40 s, one that was
stopped for 4 s at a time stalled them for 36 s, and a stuck holder stalled them forever. A latency of 0.5 s on one node nearly ended the scratch files of all others.
[The manual](../docs/slow-nodes.md) has the resulting rules and figures.

## The collapse of the scratch rate

The first guess was the node's duties as a master and a mirror. That was wrong: neither uses the disk. `rollfs locks`, sampled during the fault, showed over 80% of all
waits of at least 100 ms on the times locks of the scratch directories, which the slow node held in EX.

Its create took 0.5 s, so each name outlived the 200 ms of a scratch name before the call had even returned. The node then published the directory's time, and gave that
lock back only after a commit and a home write. Every create of another node reads the directory's attributes, and so waited.

A create that is not durable after 50 ms now counts as a queue of unlinks. That change alone, with no demotion, took 8 nodes that offer 600 files/s from 1 to 17/s in the first 10 s
to 510 to 534/s, which is the share of the seven healthy ones. Lasting changes of the slow node still hold a shared directory's times for two of its commands.

## Lag

| Option | Result |
|---|---|
| Absolute limits | Not built: an overload or a slow array would evict everyone |
| The coordinator measures everything | Not built: it cannot see a disk latency below the heartbeat interval, or tell its own slowness from that of all others |
| Members report, and are compared with the majority | Chosen |
| A lagging coordinator evicts itself | Not built: at a latency of 4 s, its reads and two view writes take over 20 s. Deputies preempt it instead |
| A coordinator resigns and stays a member | Not built. Only a preemption moves the reservation, and that removes the holder's key. It would need a second registration of one incarnation, or a view writer that is not the holder |
| Rejoin after a backoff | Replaced by the node's own test: each return of a faulty node would stall the others again, and a repaired one would wait needlessly |

1,600 seeds with a random fault found two errors in the first version:

- A latency of 1.675 s stalled the others for 22 s. Reads every 0.5 s saw periods of 1.499 s, below the limit of 1.5 s, and each reset the score. The period now comes from the issue times too, and the limit is 1.25 s.
- A coordinator whose link was down for 470 of every 480 ms evicted a healthy member, the only one whose probes had the phase to notice a failure. Heartbeats now carry the round trip time,
  which shows that the others lag too.

24 nodes on 12 cores, offered 22,000 files/s for 75 s and completing about 10,000, had no demotion, suspicion or eviction. That run preceded the round trip times.

## Stuck nodes

The plan was for each operation to record whether it waits for a peer, the disk or the kernel. A guard has no owner, though, and a wait in the kernel can depend on any unanswered request.
Sampling needs neither: at an instant at which the whole node awaits nothing, every open obligation is its own fault. The price is that a node that is busy at nearly every instant is not found.
With only the limit of a quarter idle samples, a stopped worker was found beside 75 scratch files/s on its node, but in one run not beside 250. Hence the lower limit after 22 s.

A chaos run then had a node whose event loop was blocked for 3 s at a time, and which left size updates unanswered for 4 minutes. It was never idle, and each of those
3 s counted as one sample of 97 ms. A sample in which the loop has used CPU time now counts in full, and after 22 s only the disk excuses a holder.
With one eviction per minute, a second stuck node held its waiters for 78 s by the timeouts. Two at once now take under 24 s in the simulator.

A stuck node's other calls soon wait for its own waiters, which would excuse it. So reports name the locks, and the coordinator looks for a closed cycle. The lock order picks the root,
unless the cycle passes through the kernel: then a waiter can be evicted first, and the root a minute later.

The plan also killed the processes whose pages an evicted node cannot drop. That is unnecessary: `invalidate_inode_pages2_range()` unmaps a page before it waits for its lock, and the supervisor
splits a blocked range down to single pages. Cancelling the operation before the eviction was not built, since a wait in the kernel cannot be cancelled.
