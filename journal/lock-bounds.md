# Surviving several losses without mirroring every grant

The design is `33216f9`, with the corrections `b17ba6b` and `8e49184`. `mirror=mastered` is the earlier
default, so one binary gives both sides of each comparison. Unless stated, the machine has 8 cores.

## Problem

With 8 of 64 nodes killed, creating a file in a private directory stalled for 3.3 s, against a target of
1 s. A new file needs two new locks, and an eighth of the shards granted nothing: the locks of one lost
node in the shards of another were known only to those two. [`mirror=all`](lock-mirror.md) solves that
with three times the messages. The protocol could not change.

## Options

| Option | Outcome |
|---|---|
| Create files from those pool records whose locks are in unaffected shards | Not built. It would pass `bench node-loss`, while 23% of the first reads of an asset would still stall |
| Serve a lock that a survivor reports, while the shard still waits | No help alone, since nobody holds a new lock. Kept in another form: such a report tightens a proxy report |
| Mirror only write modes, and serve readers | A report would have to be complete for some modes only, which is a protocol change |
| Mirror upper bounds | Chosen. A replica was always an upper bound, so older backups and masters need no change |

## Steps

`bench farm --scale 0.25 --rate 2000` on 16 nodes, three alternating runs. Messages are those of all
parts per scratch file, and CPU time is that of all daemons.

| Step | Run | Messages, `mastered` | Messages, `recent` | CPU s, `mastered` | CPU s, `recent` |
|---|---|---|---|---|---|
| One bound per lock; ranges for buckets | 30 s, cold | 11.5; 11.0; 11.0 | 14.0; 14.0; 13.9 | 97; 101; 98 | 103; 105; 100 |
| Ranges for read modes too | 30 s, cold | 10.3; 11.0; 11.3 | 12.2; 12.4; 12.1 | 98; 93; 91 | 97; 94; 99 |
| `33216f9` | 20 s after 5 s of warm-up | 8.6; 8.1; 8.0 | 7.8; 8.5; 8.1 | 73; 62; 63 | 72; 61; 62 |

In the last row the scratch p99 was 57, 15.5 and 15.7 ms with `mastered`, and 45, 14.2 and 14.0 ms with
`recent`. After 15 s the whole cluster raises about 10 bounds per second.

- **Wrong guess: first reads are too rare to matter.** They were 97% of the raised bounds. Ranges in
  write modes were rejected, because they would stall the readers of adjacent files.
- **The cold start pays.** In runs of 15 s without warm-up the scratch p99 was 93-319 ms against 34-68 ms.
  The first 100 ms completed 248-332 operations against 375-507. Keeping one update in flight raised that
  to 392-449, with a p99 of 68-203 ms.
- **Pool locks** are now requested 16 records at a time, so they share an update. A new file takes 4.48
  messages on 64 nodes.
- **Wrong guess: buckets can wait for the third miss too.** `bench scratch-shared --duration 10s` then took 3.5
  messages per file on 8 nodes, but 9.3 and 6.7 on 256, where a node seldom returns to a range.
  With the range at the first miss it takes 4.4 and 4.2.
- **A live upgrade** saves no bound, since its format is frozen. It lists the bounded locks as changed, so
  a successor of any release corrects the replicas. Saving and restoring three replicas of 250,000 locks
  took 25-31 ms as structs and 16-28 ms as packed entries of 10 bytes, on a loaded machine.

## Removing a tree

Bounds per lock in write modes halved the rate of `rm -rf`, which converts two locks per file to EX. A range
that a node has read now rises to a write mode at its eighth miss. A range without a read bound does not, so
the pools of nodes that create files still block no neighbor. The cost: after several losses, a first read
waits for the replay if a lost node was changing many existing files beside that one.

32 nodes each removed 1,500 empty files after a remount, in three alternating runs:

| Mirror | Files/s | Messages per file |
|---|---|---|
| `mastered` | 10,838; 8,393; 11,652 | 9.8 |
| `recent`, write bounds per lock | 5,024; 5,543; 5,713 | 21.0 |
| `recent`, with write ranges | 7,388; 10,322; 10,327 | 10.6 |

## Stalls

The longest stall of the `private` class in `scripts/measure-node-loss.sh`, in ms, with 64 nodes:

| Case | `mastered` | `33216f9` | `b17ba6b` |
|---|---|---|---|
| One node killed | 100 | 292; 330; 364 | 255; 145; 109 |
| 8 nodes killed | 3,154 | 342; 686; 647 | 248; 409; 282 |

`33216f9` looked up every bounded lock in every view, before testing whether its shard was new. No test
measures that. In the simulator one false suspicion took 1.1 s of CPU time for 64 nodes, against 0.12 s
with `mastered` and 0.19 s after the correction. With the defect, four runs had these failures:

- Three exceeded 4 s in shared files.
- In one, leases lapsed, many nodes became suspects, and two successive coordinators were evicted as silent.
- Two ended with orphans in some slot tables after all nodes had unmounted at once, which `fsck` reports.
  They were probably receipt files: an unmount waits only 1 s for other nodes to release its orphans.

None recurred in the five runs after the correction.

A view still costs more than before, because a new backup receives all the locks of its owner. Suspecting
24 of 64 nodes at once takes 1.3 s of CPU time instead of 0.5 s.

## Tests

Thirteen bugs were planted, and each fails a directed test. They include a grant that does not wait for
the acknowledgement, a conversion that keeps the sequence of the weaker bound, a snapshot without the
bounds, an expiry that ignores the held mode, and a proxy report that is tightened to NL. The 30 default
seeds of the random test find a violation for only two, even though it isolates a master together with a client.

## Space freed after an eviction

The target is 1 s. A killed node leaves the member list after 1 s, and its open locks are freed 3.375 s
after its last heartbeat was seen. Each row has 8 trials on 12 nodes: the only holder of an orphan of 32 MiB is
killed, and a third node polls `statvfs`.

| Attempt | After the eviction | After the kill | Outcome |
|---|---|---|---|
| Unchanged | 2.15-2.48 s | 3.19-3.56 s | Kept |
| Wait 2 s, enough for the kernel's caches, if the node refuses connections | 0.64-1.08 s | 1.69-2.14 s | Unsafe. A simulated firewall that rejects connections, plus a lost disk, made the replay start during the lease of a running node. The same test passes without the change |
| A lease of 1.75 s for all nodes, the shortest that keeps the kernel's timeouts at about 1 s | 0.67-1.08 s | 1.63-2.14 s | Still a miss. A disk pause of 1.25 s instead of 2.5 s could then stall cached reads and drop mapped pages on every node |

Granting PR after an early replay was not built. Freeing needs EX, and a view cannot express
"replayed, but the lease has not expired" without a protocol change.
