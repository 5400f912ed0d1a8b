# The cold start of a shared directory

## Problem

When many nodes began to write one new directory, calls took seconds on 64 nodes and over 30 s on 1,000.
The [first analysis](scale.md) came from reading the code, and its one attempt failed.

## Method

A temporary test ran open-loop arrivals in the simulator, with 0.5 ms of disk latency and a mutex per node and
directory in place of the kernel's. A temporary patch of the lock client summed the waits by lock type, and
logged the long ones of real mounts. *Scratch* is the farm's mix of directories and second nodes. *Publish* is
that of `bench history`: all nodes take one step at once, then 200 steps/s. Simulated figures are from one seed,
and exclude CPU time.

## Causes

For scratch files at 2,000/s on 1,000 nodes, the waits added up to 17,600 s for the index in PR, 2,300 s for it
in EX, and 2,300 s for buckets. The earlier guess had blamed renames, but this workload has none.

1. **Every early writer took the index in EX.** The fourth one started sharing, but hundreds had queued by then.
   Each loaded the directory, committed and wrote it home, while all PR requests waited behind them for 4 s.
2. **The directory then had one bucket,** until some node had made four contended changes.
3. **Each split waited for the whole queue of that bucket,** whose waiters held the index in PR. That is why an
   earlier trigger alone had not helped.
4. **A split did all its work under EX:** to 4,096 buckets, 30 refills of the record pool and 2 MB of writes.

## Changes

| Cause | Change |
|---|---|
| 1 | A queued EX request is withdrawn after 5 ms, and the node reads the index again |
| 1, 2 | A new writer behind which another one waits starts sharing at once, and splits to 4 buckets per member, at most 256 |
| 2 | So does a node that waited 10 ms for a bucket, if another node is queued behind it |
| 3 | A waiter for a bucket gives up the index lock on request, after 3 ms, and starts again |
| 4 | The records are claimed in one refill and written as empty buckets before the EX. Only buckets with entries are written under it |

The timeouts double with each retry of an operation, so none starves. No message or record changed.

| Simulated, ms | Before | After |
|---|---:|---:|
| Scratch, 64 nodes, 5,000/s: p99 of the first second | 3,160 | 17 |
| The same at 15,000/s | 4,488 | 20 |
| Scratch, 8 nodes, 4,000/s | 129 | 26 |
| Scratch, 1,000 nodes, 2,000/s | 15,043 | 25 |
| Publish, 1,000 nodes: longest step | 5,965 | 93 |

The warm p99 is 5 to 9 ms. The next table has the p99 of the first 2 s in ms, with one change removed. On 64
nodes, the directories had been idle for 7 s. The change for cause 4 was not measured by itself.

| Variant | 64 nodes, 5,000/s | 15,000/s | 1,000 nodes, scratch | Publish | Records at 15,000/s |
|---|---:|---:|---:|---:|---:|
| Chosen | 15 | 23 | 21 | 84 | 14,751 |
| No sharing at once | 43 | 74 | 50 | 127 | 4,866 |
| First split to 64 | 20 | 69 | 23 | 183 | 6,675 |
| First split to 16 | 22 | 45 | 23 | 103 | 5,271 |
| The same, and no withdrawal | 43 | 88 | 41 | 1,391 | 5,346 |
| Already shared, with one bucket | 17 | 22 | 25 | 88 | 12,454 |
| The same, and no yielding | 76 | 180 | 37 | 491 | 14,014 |

## On real mounts

The target, a cold p99 near the warm one, is **missed** with 64 nodes on 8 cores. These are the p99 in ms of
`bench farm --scale 0 --rate 2000`, in two series of alternating runs. Each cluster ran the farm twice.

| Build | First 5 s of a new cluster | The next 3 s | First 5 s of the second tree | The next 3 s |
|---|---|---|---|---|
| 1.1.0 | 520; 754; 2,163 | 13; 20; 23 | 520; 672; 2,818 | 28; 19; 18 |
| About `4d3e728` | 324; 219; 242 | 22; 18; 21 | 71; 47; 119 | 20; 18; 20 |
| 1.1.0 | 1,638; 1,393; 2,425 | 17; 18; 17 | 967; 3,179; 582 | 15; 18; 15 |
| `a63e336` | 369; 451; 324 | 21; 20; 23 | 195; 188; 174 | 22; 18; 17 |

The last build also has `mirror=recent` and other changes, and we did not separate their costs. In one traced cold
start, no lock wait exceeded 100 ms. We take the rest for a backlog that saturated CPUs work off slowly. With 16
nodes at 4,000/s, which is near their capacity, the first 5 s had 152 to 344 ms instead of 274 to 623 ms.

With 500 nodes, `bench history` ran for 25 s, once per build, with the stand-in at the priority of
`measure-scale.sh`:

| | 1.1.0 | `a63e336` |
|---|---:|---:|
| Renames: median and p99, ms | 583; 30,326 | 106; 2,703 |
| Longest call, s | 35.2 | 9.1 |
| Violations of the limit of 30 s | 112 | 0 |

## What real mounts then showed

These are the longest lock waits in single runs of `bench history` with 500 nodes on 8 saturated cores, without
that priority. The workloads of the simulator had shown none of them.

| Queue | Cause | Change | Before, s | After, s |
|---|---|---|---:|---:|
| The bucket of a subdirectory's name | A node's first two lookups in a directory, and those after a create, took EX | PR, unless the node has created a file and has not seen the name | 13.7 | 1.9 |
| The times lock | Each queued node read the record in turn | The request times out, and the node reads the record without the lock | 17.0 | 4.1 |
| The token of a file lock | An exclusive request waited for the answers of all shared holders | It asks 2, then 16, and so on, until one conflicts | 7.5 | 3.0 |
| The inode of a log that all nodes read and write | Readers and writers alternate | A reader joins the queued readers | 16.0 | 15.1 |

The last gain is within the noise. That change stayed because it adds no turn for any request.

Calls of 48 to 55 s had neither a long lock wait nor a slow FUSE request. Kernel stacks showed 2,000 threads
of the load generator waiting for its `mmap_lock`, as clients exited while others were still in a call. The
clients now exit together.

## Full buckets

Hashing fills all buckets at about the same time, and each split took the index from every node. A full bucket of a
shared directory now splits with its neighbors. Simulated creates that stay, as the p99 and the maximum in ms:

| Buckets per split | 64 nodes, 5,000/s, 70,000 names of 220 bytes | 8 nodes, 3,000/s, 81,000 names of 20 bytes | Buckets in the first case |
|---|---|---|---:|
| 1 | 52,658; 57,500 | 4,742; 7,373 | 5,963 |
| 16 | 573; 1,217 | 165; 388 | 8,560 |
| 64 (chosen) | 31; 78 | 134; 274 | 9,408 |

## A split during a node loss

When 50 of 1,000 nodes died, the overloaded scratch directory was splitting to 16,384 buckets, in three passes.
The first waited for the index locks of the dead nodes, and together they stopped the directory for 21 s. A spread
now withdraws its request while a node is a suspect or awaits recovery, and the limit is 4,096 buckets. What that
limit costs a saturated directory on more than 64 nodes was not measured.

## Costs

- One collision of writers now gives a directory up to 256 buckets, which it keeps: 128 KiB with sectors of 512
  bytes. The farm's directories on 64 nodes took 10,700 records instead of 4,900 at 15,000/s in the simulator,
  and 11,000 to 15,000 instead of 1,800 to 5,500 on real mounts with saturated CPUs.
- In the simulator, a cold listing of such an empty directory takes 4 ms instead of 2, and `rmdir` 8 ms instead of 4.
  A listing of 4,096 buckets takes 45 ms, as before.
- Two nodes at 1,000/s: 293 records instead of 173, with the same median and 3.9 messages per file.

## What did not help

| Attempt | Result |
|---|---|
| Yield after as long as the operation has already taken, instead of doubling per retry | Those who had queued longest delayed the next split: 327 ms for publish, together with the next row |
| Let a long wait split up to 4 buckets per member, without the limit of 256 | The backlog after one split caused the next, and a listing took 190 to 400 ms |
| A first split to 256 or 1,024 buckets on 16 real nodes, instead of 64 | Cold p99 at 4,000/s of 174 to 352 and 203 to 459 ms, against 128 to 451 ms, with 2 and 10 times the records |
| Pins of up to 25 ms, and of 3 ms after the last call | 195 to 315 and 152 to 348 ms in the same test |
| Wait once instead of twice for the inode lock in the first lookup of a file | The longest `open` of a busy log fell from 24 to 20 s, and the longest call did not change. Not kept |
