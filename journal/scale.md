# A thousand nodes, and 64 machines

## Problem

The main job had run only on 64 nodes of one machine. [Benchmarks](benchmarks-1.1.md#scale) has the
final figures. Unless stated otherwise, each figure here is from one run.

## What the runs exposed

### Flushing n buckets woke n² waiters

On 64 machines with 128 nodes at 5,000 files/s, all scratch files stopped for 5.7 s, a few seconds after
the start, while the background calls went on. The shared directory was being split into 4,096 buckets.
Before it lowered the index lock, the node started one flush per bucket. All of them waited on one
queue, which each completed write woke. On loopback, completions arrive in large groups and that costs
little. Over a slow link they arrive one by one.

`flush_sectors()` has one waiter and writes adjacent sectors with one command.

| 5,000/s for 25 s from a cold start | Before | After |
|---|---:|---:|
| Longest call, median and maximum over the mounts, s | 5.8, 5.9 | 1.1, 2.6 |
| Scratch p50, median over the machines, ms | 1,003 | 4.6 |
| Scratch p99, ms | 6,750 | 1,376 |

We first suspected the 5 s timeout of the disk client, but no node had logged a reconnection.

### A split evicted the buckets that it had prefetched

With timestamps in the log, 256 to 4,096 buckets took 0.25 s, and 4,096 to 8,192 took 3.5 s. The split
loaded all buckets first, and the cache holds 4,096 at `cache_size=256M`, so it read many again, one at a
time. It now prefetches 64 ahead. The gain was not measured by itself: the only later run at that rate
also had the change of the next section, and its cold start was no shorter.

### Scoring the wait for a bucket (rejected)

A node asks for a split after four contended changes of its own. Among 1,000 nodes, each changes a
directory so rarely that the queue for a bucket is seconds long by then. Commit `4ad32d7` added a
penalty for every 25 ms of waiting, and also counted a conflict that arrives before the bucket is cached.

| | Without | With |
|---|---:|---:|
| `bench history`, 500 nodes on 8 cores, 25 s: renames completed | 879 | 747 |
| Their median and p99, ms | 54, 15,330 | 382, 17,978 |
| 64 machines: buckets per farm tree | 30,000 at 10,000/s | about 100,000, mean of 1,000 to 15,000/s |
| Scratch p99 of a cold start at 10,000/s, s | 5.4 | 4.8 to 5.6 |

Overload also makes waits long, so directories split that do not need it, and each split stops all its
users. It was reverted. The slow renames remain: see below.

### The load generator polled in O(n²)

`bench farm` reads the counters of each node once a second, and the status listed all members. With 1,000
nodes, parsing that took up to 24 cores in the load generator. With `omit_view` it took 0.4 cores, at half
the completed rate.

### Removing the tree

`bench farm` removes 4,000 logs and 1,200 directories from one thread. With 1,000 nodes under
`bench history` on a loaded machine that took 3.5 minutes, hence `--keep-files`.

## The first loss of 50 nodes

It ran on 16 cores that compilers also used, before the first two fixes. The farm was overloaded before the
kill (p99 of 6 s at 2,000/s). No read was wrong and no call failed on a survivor, but the history had 2,344
calls of over 30 s. The ten that the report lists are renames from before the farm's measurement.

## Renames of 1,000 nodes into one directory

The miss repeats on an idle machine with both fixes: 205 and 114 calls of over 30 s in two runs. Those that are
listed began in the first 20 s of `bench history`, which then offers about 60 renames/s into a directory of a few buckets,
half of them from its parent. Frames, which are renamed into one directory too, had a p99 of 23 s.

Our explanation comes from reading the code, and is not confirmed by a trace:

- A rename holds the bucket of one name while it waits for the other bucket and for the inodes, so one
  bucket serves fewer renames than arrive.
- The split comes late, because each node counts only its own changes.
- The split needs the index lock in EX, so it first waits for the whole queue, once per factor of 16 and
  per directory.

An earlier trigger alone did not help (above). A trace later found [the causes](directory-cold-start.md).

## Open: files that 1,000 nodes read and write

Two more runs of the loss of 50 nodes followed, with a log of long lock waits. Both were stopped at a time limit,
so neither has a verdict of the history or of `fsck`.

| Longest lock wait, s | First run, stopped 15 s after the kill | Commit `9fcc63c`, stopped after 320 s |
|---|---:|---:|
| Directory index and buckets, before the farm's trial | 2.0 | 2.9 |
| The same, with the trial and the kill | 13 | 17 |
| Token of a file lock | 41 | 9 |
| Inode of a log, before the farm's trial | 18 | 19 |
| The same, with the trial and the kill | 18 | 36 |

In the second run, the longest rename took 10.6 s and the longest `write` 47 s. `bench history` has eight logs that
every node reads and appends to, so that none forwards its writes. With the CPUs saturated and up to 3,800 runnable
threads, their locks move more slowly than requests arrive. The stand-in had no priority in these runs, because
autogroup scheduling ignored its nice value. With that priority, the longest call of 500 nodes on 8 cores was 9 s
instead of 23 s, in one run each. The run with 1,000 nodes has not been repeated since.

The farm's setup took 96 s in the first run, and 51 s once one node made all the work directories. Removing the tree
still takes over 2.5 minutes with parallel unlinks. When all nodes unmount, they queue for up to 28 s for the allocation
group of the node that created the files.

## Builds

The builds for the 64 machines preceded a rebase, so their commits contain the same changes on a slightly
later base. The one with `c76532f` also logged the steps of each split.
