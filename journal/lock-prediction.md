# Moving a lock before the next node asks

## Problem

The 5% of the scratch files that a second node opens set the p99 of the main job
([scratch-capacity.md](scratch-capacity.md)), and ping-pong ran at 0.71 times the rate of GFS2
([peers.md](peers.md)).

## Method

Unless stated otherwise, figures are from a virtual machine with 8 cores and the default latencies. Its host
was shared, and the same binary varied by 10 to 30% between runs. A temporary build therefore read a
mask of the changes from shared memory, so that the variants alternated every second or so in one cluster.

## The timeline of one file

This is the median file of a trace of all FUSE requests, lock messages and disk commands of 1.1.0, on 32
nodes at 1,250 files/s. A creates it and B opens it. With its wakeups, a disk command (D) takes 0.67 ms
and a round trip to a master (N) 0.43 ms. A lock that needs a callback takes 2 N.

| End, ms | Step | 1.1.0 | Now |
|---:|---|---|---|
| 0.64 | A: LOOKUP takes the bucket; CREATE | N | N |
| 1.70 | B: LOOKUP requests the bucket, and A's pin expires | 1 ms | N |
| 3.06 | A commits, then writes bucket and inode home | 2 D | 2 D |
| 3.55 | Release and grant | N | N |
| 4.53 | B takes the inode lock and the open lock; OPEN | 2 N | N |
| 5.57 | A: UNLINK takes the bucket and the inode lock | 2 N | N |
| 6.41 | A: WRITE commits | D | D |
| 7.10 | A writes the inode home, while it reads and closes and B requests the lock | D | D |
| 7.43 | Release and grant | N | N |
| 8.14 | B reads the data | D | D |

Protocol 1.1 needs each of the remaining 6 N and 5 D: B learns the inode number only from the bucket, and
the block number only from the inode.

## Changes

### A new file

Medians of 100 files in ms, three runs, each row adding one change:

| | Open on B | Unlink | Whole file |
|---|---|---|---|
| 1.1.0 | 4.35, 4.31, 4.02 | 1.20, 1.17, 1.07 | 9.90, 9.86, 8.88 |
| A lowers the inode lock and the open lock to PR together with the bucket | 4.02, 3.79, 3.65 | 1.20, 1.11, 1.02 | 9.68, 8.93, 8.34 |
| B releases the bucket after its lookup, and the inode lock at its open | 3.95, 3.63, 3.49 | 0.73, 0.62, 0.56 | 8.74, 8.01, 7.61 |
| A callback ends the pin 0.4 ms after the create, if no call has followed that | 3.38, 3.08, 3.00 | 0.69, 0.59, 0.59 | 8.29, 7.25, 7.07 |

The last row is a first form, which shortened every pin. It took the bucket from a creator that was still
making calls, which `BusyWriterKeepsItsBucketUntilTheUnlinkButNotIndefinitely` detected. With the
final form, a file takes 7.48, 7.75, 7.70 and 8.23 ms, against 9.03, 8.85, 9.30 and 9.49 without any change.

The full main job on 64 nodes and 32 otherwise idle cores, in ms from the first call. The p99 is given for
each third of one run:

| Rate | Variant | Scratch p99 | Median with a second node |
|---|---|---|---|
| 5,000/s | None of the changes | 23.1, 31.6, 28.0 | 19.2 |
| | All | 23.2, 27.0, 28.1 | 17.6 |
| 10,000/s | None of the changes | 34.7, 25.6, 24.7 | 19.5 |
| | All but the pin | 24.9, 23.9, 28.5 | 17.8 |
| | All | 24.2, 24.3, 29.0 | 17.9 |

We expected the gain to grow with the load, and it shrinks. At 10,000/s an unlink, which is one N, takes
1.2 ms, but a write, which is one D, takes 2.5 ms. About two thirds of the latency are then disk
commands, of which these changes remove none, and the p99 shows no clear gain. The run at 5,000/s used a later
commit, and was no faster than the one at 10,000/s. We did not find the cause, and did not record the steal time.

### Ping-pong

`fsload ping-pong` of the peer harness on two of 8 native mounts, in turns per second, each row adding one change:

| | Default latencies | None injected: median and range of six |
|---|---|---|
| 1.1.0 | 288, 276, 267 | 811 (716-867) |
| The read requests EX, so the write needs no conversion | 367, 350, 353 | 1,118 (970-1,259) |
| The writer releases the lock after its home write | 359, 353, 346 | 1,324 (1,188-1,497) |

The second change gains only where the home write is faster than the callback. Two separate binaries,
at a busier time, gave 246-247 against 292-339, and 602-785 against 896-1,205. A turn is now 3 D and one N.
The emulated guests were not measured again; these ratios would put rollfs level with GFS2, not at twice its rate.

### Publish

`fsload publish` on 8 mounts, in files per second. The range is over the last five of seven runs, since the
first two allocate the pages of the image.

| | Default latencies | None injected |
|---|---|---|
| 1.1.0 | 1,028-1,085 | 1,415-1,555 |
| The lookup of a rename's target takes its bucket in EX | 1,101-1,144 | 1,396-1,634 |
| The rename releases that bucket | 1,159-1,199 | 1,361-1,658 |

More than half of a publish is its two WRITE requests.

## Why each prediction needs evidence

A wrong guess costs more than a right one gains:

- A program that calls `fstat` after `open` would have to fetch the inode lock again.
- A scratch file whose open lock is lowered commits every write from then on. The lock must not be raised
  again while the file is open: the other holder may have been fenced, and after its rejoin it would miss
  the writes that stayed in the cache of a node that then crashed.

So a node predicts a move only 32 times after it has seen that move, and then observes again. A workload
without the pattern never pays. The credit is per node and not per directory, because a node passes a file in
most job directories less than once a minute.

## What did not help

| Attempt | Result |
|---|---|
| A lowers the inode lock after its first write | B's read takes 1.83-1.96 ms against 1.82-1.94, and the file 18.5 ms against 17.9 at 10,000/s. The callback arrives during the home write anyway |
| Release a lock whose value has the whole record after the commit, and write it home in the background | B's open takes 2.8-3.4 ms against 3.5-4.2. Ping-pong reaches 321-374 against 300-339, and gains nothing without injected latency. Unsafe in protocol 1.1: a value can be lost, and the reader then trusts the home. The gain does not justify a new replay rule |
| Never read the times record of a shared directory, as an upper bound | 16.1 ms against 18.5 at 10,000/s, and a scratch median of 2.2 against 2.8. Times would lag without limit, and the kernel does not say whether a GETATTR serves a `stat` or a path walk |

## untar and `rm -rf`

Their traces show no removable wait for a file. `tar` makes one commit per `write` of 10 KiB, which P2 requires,
and eight other FUSE requests per file. `rm -rf` makes a LOOKUP and an UNLINK, each answered in 4 us, and one
N for each directory. `git checkout` was not traced.
