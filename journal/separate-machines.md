# Release 1.3 on separate machines

## Questions that one machine leaves open

| Run on 32 cores | Question | Smallest cluster that answers it |
|---|---|---|
| With 1,000 nodes, the history and the main job [saturate the CPUs](scale.md#open-files-that-1000-nodes-read-and-write), and the loss of 50 stalled calls for 32 to 47 s. Without a fault, 2,000 files/s already had a p99 of 28 ms | Are the stall and the p99 costs of the protocol, or of the shared CPUs? | 10 machines of 8 cores with 100 nodes each, and one for the disk |
| The [capacity](capacity-1.3.md) of 64 nodes is limited by the machine's CPU time, and part of the gain needs many daemons on it | Does the gain over 1.2.1 hold with separate CPUs and round trips of 2 ms? | 32 machines of 2 cores with 2 nodes each, since the load generator needs a second mount, and one for the disk |
| A killed or stopped node leaves its CPU time to the others, an overload slows all nodes alike, and 64 nodes of 1.2.1 with the history never reach 5,000 files/s | Do the bounds for a kill, for slow nodes and for a rolling upgrade hold without those effects? | The same |
| The first run of 1,000 nodes collapsed: 100 nodes shared a tunnel of 45,000 packets/s | The first question again, after the fixes | 50 machines of 2 cores with 20 nodes each, and one for the disk |
| In the second run, the tunnels of the disk and of the coordinator were saturated | Do 32 cores suffice now that the probes are gone? | One idle machine of 32 cores, with `kernel.pid_max` raised |

The machines were virtual, with a steal of up to 60% and processors that differ by up to a factor of 2. Their links are tunnels that use their own cores, with a round trip of at least 2 ms.
Both versions were built with `-O2` and without profiles. [Benchmarks](../docs/benchmarks.md#separate-machines) has the figures. Unless stated otherwise, each is from one run.

## Capacity

The gain holds, and is larger than on one machine: 1.6 times the saturated rate. No rate meets the p99 of 25 ms, since a file that a second node opens takes 29 to 40 ms at the median.
The machines were mostly idle. Each node completes about 85 files/s in the shared directory, which fits a hold of the kernel's lock there for the name lock and the commit of the unlink.
That was not traced. At 2,500 files/s the versions do not differ, in latency or in their 1,600 to 1,800 us of CPU time per file.

## A kill that stopped every node

Of three kills at 5,000 files/s, two left the others at 95% or more in every second. The third stopped all calls for 3.4 s, even `stat` of cached assets.
We first suspected the lost node's shards, but those delay only a part of the calls. The kill came 60 s after the last change of the run's top directory, which then stopped being shared.
That request for the index lock waited for the dead node, and all path walks queued behind it. The request now ends once a node is unreachable, as that of a split already did.
The simulator reproduces the stall without that change. The run on machines was not repeated.

## Rolling upgrade of 64 nodes

Neither attempt reached the finalize. No call failed and no answer was wrong.

| History beside 5,000 files/s | Result |
|---|---|
| All workloads, every 0.5 s | Under 1.2.1, calls of `growth` took up to 118 s. Each node always had a request older than the 1.2 s of a drain, and 60 of 64 upgrades gave up. With only 1.3 on one machine and similar latencies, its longest call took 0.4 s |
| Without `growth`, every 1 s | The cluster was overloaded before the first upgrade. An upgrade took about 8 s at the median, so they overlapped. One of 64 gave up in each direction |

So an upgrade needs a moment without a slow request, which an overloaded node may never have.

## A collapse without a fault

1,000 nodes on 10 machines mounted in 9 s. While the assets were being written, one machine with a high steal lost 20 nodes. The coordinator then suspected 638 members and evicted 695 within 6 s.
Coordinators deposed each other, and calls gave `EIO` until we ended the run a minute later. From the counters and the source, three loops fed it:

- A link that fails for 3 to 5 s made its member probe all 64 masters every 0.2 s. One slow master has a link to every member, so the packets of a machine rose from 7,000 to 42,000 per second.
- Each link that had carried a message was probed for 5 s. With 1,000 nodes, most links carry one message in that time, so the probes outnumber the messages.
- Each evicted node that could not reach the coordinator read both views and all heartbeats, about once per second. The disk sent up to 265 MiB/s, and heartbeats timed out.

| Option | Verdict |
|---|---|
| A limit on the evictions of one view | Rejected. A real partition looks the same, and would stall for longer |
| No probes of used links at any size | Rejected. They are rare up to 64 nodes, and start the timeout of a link earlier |
| [Less traffic above 128 members](../docs/design/membership.md#large-clusters) | Chosen |
| Members read only the view's header before a takeover | Not built. The simulator showed no such reads to save |

| 200 simulated nodes, per node and second | Before | After |
|---|---:|---:|
| Frames after every link to a master was used | 275 | 15 |
| Frames while one master is unreachable | 734 | 47 |
| Bytes read while 60 nodes cannot join | 20,540 | 2,690 |

On 50 machines, the same start caused no collapse. At 5,000 files/s the cluster completed 1,600: the disk's tunnel was saturated at 25,000 packets/s, of which heartbeats take 7,000.
So was the coordinator's machine, which sent up to 17 MiB/s, presumably the times of the scratch directories. At least 22 nodes without an injected fault were evicted.
When nodes then unmounted, the coordinator again suspected hundreds of members, 25 more were evicted, and we ended the run. These machines cannot answer the first question.

## 1,000 nodes on 32 cores

Idle daemons take 8 cores, and 5,000 files/s take 25. No function of the daemon has more than 1% of the profile. Of 80,000 lock messages per second, 29,000 are for buckets and directory times,
which a lasting change revokes from up to 1,000 readers. A new tree needs 20 s to reach the rate, with a p99 of 14 s.

Killing 50 nodes over 9 s gave a longest call of 13.9 s. With all workloads of the history, the machine ran out of its 64 GiB, and that run has no result.

The last run had 2,000 files/s, `--scale 0.05`, and only the workloads `register`, `truncate`, `publish` and `orphan`, every 20 s. **Its verdict is a failure.**

| Step | Result |
|---|---|
| 50 nodes are killed at once | The longest call took 5.5 s, and the lowest rate was 86% |
| The other 950 are upgraded live to a copy of the binary, one every 80 ms | 928 succeeded, and the longest call took 14.5 s. The upgrades overlapped until the CPUs were saturated. 22 nodes were then silent for 5 s, were evicted, and refused their upgrade. The one whose log we read had not run until its upgrade began. Not traced |
| Checks | 144,700 recorded events had no violation, 245 statuses showed one protocol, and `fsck` was clean |
