# Remastering without waiting for eviction

The last commit without the mirror is `75fb807`. The mirror is `a276e22`.

## Problem

A moved shard granted nothing until the dead master's log was replayed, because only that master knew
its own locks there. Every node uses every master, so one loss stopped the cluster for 3 to 19 s.

## Gain

`scripts/measure-node-loss.sh` with 16 mounts and 200,000 resources, old and new alternately. The load
average was 110 to 550 on 32 cores. The figure is the longest stall of the `private` class, in ms.

| Case | `75fb807` | With the mirror |
|---|---|---|
| Master killed | 2,872; 3,138; 3,162 | 28; 7; 33 |
| Master paused | 5,194; 5,127; 4,942 | 250; 352; 318 |
| Master isolated | 18,426; 18,854; 18,655 | 434; 336; 298 |
| Coordinator killed | 3,244; 2,783; 3,036 | 25; 22; 26 |
| Lock messages per new file | 3.78; 3.78; 3.78 | 4.46; 4.45; 4.44 |

The coordinator row is the gain of making it master nothing, not of the mirror. Locks that the victim
held wait as before: up to 3.5, 5.6 and 19.0 s. No healthy node was suspected in these runs. A cached
acquisition still takes 58 ns. The extra messages fall as 1/N. With two nodes, a self-grant now takes a
round trip, and with N nodes the coordinator's share of the mastering moves to the other N - 1.

## Eight at once: the first guess was wrong

The plan was that three backups of each master's own grants survive eight losses. They do not. If X
and Y are both lost, Y's locks in X's shards were known only to X and Y. Surviving k losses takes k + 1
copies of *every* grant.

| Option | Eight killed, 32 mounts, one run | Messages per new file | Outcome |
|---|---|---|---|
| Mirror the mastered shards | 3,307 ms | 4.27 | The default |
| Mirror all shards | 37 ms | 10.9 | `mirror=all`. It misses the target of 5 messages per scratch file |
| Route each grant through the master's backups | | 3 more per grant | Not built: three serial hops |
| Keep released locks in the replica to save updates | | | Not built: blocks locks that the victim did not hold |

The cost of `mirror=all` in the main job, with 16 nodes on 8 cores at 1,200 files/s and `--scale 0.1`,
in three alternating runs of 25 s:

| Mirror | Scratch p50, ms | Scratch p99, ms | Lock messages of all parts per scratch file |
|---|---|---|---|
| `mastered` | 2.3; 2.3; 2.2 | 21.0; 21.5; 19.2 | 8.8; 8.9; 9.2 |
| `all` | 3.3; 3.9; 3.2 | 32.5; 36.9; 38.4 | 23.5; 24.0; 23.0 |

That is a permanent cost against 3 s saved in a rare event, in which the lost nodes hold locks in the
job's shared directories anyway. So the default stays, and misses the 1 s target for 8 at once.

With all shards mirrored, 8 random losses of 64 take some node and all its backups with probability
about 8 x C(7,3) / C(62,3) = 0.7%. With one backup it is about 62%. Backups come from rendezvous hashing,
since neighbours in a ring of slots fail together.

## Other decisions

| Problem | Rejected by reasoning | Chosen |
|---|---|---|
| The suspect is alive and grants itself a lock after the backup has reported | The backup stops acknowledging: it needs state per shard epoch, and the replica is useless after a second move | The acknowledgement carries the backup's view epoch. The existing deferral then drops the stale grant |
| Other shards move while a node is lost | No rebalancing until recovery: does not help a second, false suspicion | The previous master reports for the lost node |
| A backup skips the view that dropped it | | Each assignment has an epoch |
| Loss of the coordinator | A takeover after 0.5 s: it fences, so each false suspicion would evict | It masters and mirrors nothing from three members on. Two nodes still wait for the takeover |
| An isolated coordinator sees its links fail one by one | Suspect at most half: the first few would move shards, which then wait for its own report | Half must have answered in the last 0.4 s |
| Detection time | | Probes every 0.2 s instead of 0.3 s: at most 0.75 s to the view, for half as many probes again |

## What the tests found

- A node that restarts joins while its dead incarnation is still a member. Suspicion was keyed by node
  name, so the two were confused. It is now keyed by incarnation. A second crash then still stalled
  everyone for 2.3 s, as a double loss. A node that has failed now gets no shards during a recovery.
- Eight bugs were planted in the mirror. Seven failed a test at once. The eighth was planted so that
  it only delayed a grant; planted properly, it fails the random test and a new directed one.
- Membership seed 411 exceeded the test's wait for a 32 s probation, on a clock that runs at 0.95. The
  wait now allows for that rate.
- Suspicion adds views that evict nobody, so `expect_eviction` now compares the members' incarnations
  instead of the view epoch. A second reader confirmed that it still fails on any early eviction.
- A coordinator in the minority of 150 members needed two rounds. Members now probe three peers that
  it has lost. Those links were too young to count, so links count from half the silence timeout.
- A departure scanned all resources in one step. It now scans about 2,000 per step, and a shard that a
  message touches first. The total CPU time is the same.

## Stalls of release 0.1.0

The range of three runs on 8 idle cores, with 64 nodes and `cache_size=64M`, in seconds.
[The manual](../docs/promises.md#measured-stalls) has the current figures.

| Loss | Private files | With `mirror=all` | Files that the lost node had locked |
|---|---|---|---|
| One node killed | 0.13-0.15 | 0.14-0.15 | 3.6-3.7 |
| The coordinator killed | 0.13-0.21 | 0.17-0.24 | 3.3-3.6 |
| One node paused | 0.18-0.34 | 0.33-0.36 | 5.8-6.1 |
| One node isolated | 0.26-0.47 | 0.38-0.43 | 18.9-19.5 |
| 8 nodes killed at once | 3.4-3.6 | 0.35-0.48 | 3.9-4.1 |

## Ways to make several losses cheap

Release 1.1.1 combines the first two as [bounds](lock-bounds.md), which are now the default.

| Idea | Gain | Remaining cost |
|---|---|---|
| Mirror the request instead of the grant, in parallel with it. A replica is only an upper bound | Removes the added round trip | The messages stay |
| Also leave bucket locks in the replica after their release | Most messages of a scratch file | Buckets that a lost node once used wait for its replay |
| Mirror no bucket locks | The same | A report must be able to be complete for some lock types only, which is a protocol change |
| Replay right after the fence, and grant PR before the lease ends | No cost in normal operation | EX still waits, so the private workload gains nothing |
