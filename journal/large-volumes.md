# Forty million files

## Problem

The targets for a volume of 40 million files, and for an unlink storm on it, had never been measured.
The figures are in [benchmarks](benchmarks-1.1.md#forty-million-files). This page has what it took
to get them, on a virtual machine with 8 cores, and what they exposed.

## Filling the volume

| Way | Files/s |
|---|---|
| `bench populate`, 8 nodes with 4 threads, default latencies, image on tmpfs | 20,000 |
| The same with 2 threads, and each daemon bound to one CPU with its threads | 21,500 |
| No injected latency and 16 threads per node: 1, 3 and 8 nodes | 8,100, 25,800 and 34,500 |
| 8 nodes without latency, image partly on ext4, from 0 to 5.7 million files | 22,000, falling to 16,000 |
| `volume_filler`, which calls the filesystem layer of 7 nodes directly | 26,000 over the whole fill, 26 minutes |

We expected the filler to be five times faster than FUSE. It was not, because it waited for the
stand-in, with the machine half idle: each inode went home in a durable write of its own.

## One command for adjacent sectors

Files that are created together have adjacent records. A checkpoint now sorts its sectors and writes up
to 32 KiB per command. Only each sector has to be atomic, so replay is unchanged. The limit is small
because a lock on any of the sectors waits for the whole command.

For 200,000 files from one node, on tmpfs with 0.5 ms of latency, one run each: the stand-in's CPU time
fell from 0.68 to 0.34 s, and the fill from 6.2 to 5.6 s. The large fill was not repeated.

The new schedule left the probe `fs.creation_throttled` unreached in the 32 default seeds of the
simulation. Only one seed in eight can reach it, and 6 of the first 15 such seeds do. The default is now
36 seeds.

## Locks of removed files

In the storm the daemons grew by 3.7 MiB per minute. A node kept both locks of every file that it had
removed, until the limit of 250,000 evicted them. It now releases them when the record goes back to its
group. After `rm -rf` of 40,000 files, the node has 589 locks instead of 80,177, and the masters 591
resources instead of 80,179. The removal took 10 s instead of 9 s. The releases are messages that the
limit would have caused later. Scratch files are unaffected, since they reuse the pool's records.

That did not end the growth. In the next storm (`c20dd40`) the node with the most locks went from
3,800 to 20,100 in 10 minutes, and kept 31,700 after the removal, with 28 cached inodes. `rollfs locks`
showed pairs of open and inode locks in PR, which a removal would have left in EX. They came from the
stat-ahead. It starts after four lookups in quick succession, which on a saturated machine can be late
in a directory. It then loaded the listing from its beginning, and so locked and read the records that
`rm` had already freed. A lookup now removes its entry from the head of the listing. One run each:

| Storm of 64 nodes, most on any node | Before | After |
|---|---|---|
| Locks after 3, 6 and 10 minutes | 9,063, 16,374, 20,143 | 2,871, 3,307, 2,729 |
| Locks at the end of the removal | 31,721 | 8,169 |
| Resident size after 10 minutes, and at the end | 24.7 and 35.4 MiB | 23.2 and 33.7 MiB |
| Removal of 5 million files | 871 s | 838 s |

Once the storm has ended, the removal is twice as fast and the count peaks at 25,700 before it falls.
The probable cause is that freed records wait for their group: in the earlier run, `rollfs locks` showed
59 waiters for group locks, some for 2 s. Nothing but the lock cache's limit was shown to bound that.

## The remaining growth

We summed the live heap of each daemon by call site during a storm of 200 s, with the removal of 1.5 million
files. There was no leak: on a typical node it rose from 5.0 to 7.6 MB, and was 4.6 MB after the scratch
directories had been removed. The largest part of the rise was 3,200 empty buckets. A node kept every bucket
that it had ever locked, in case its version stayed current, up to the limit of 4,096. The resident size is the
high-water mark of the heap, which the daemon does not return.

[Counting buckets in bytes](cache-budget.md) made that worse, since far more empty ones fit. They are useless,
because the lock value restores an empty bucket without a read, so they now leave the cache with their lock.
Metadata of the median node in MB, in one run each:

| Minute | 1 | 2 | 3 | 4 | 5 |
|---|---:|---:|---:|---:|---:|
| Empty buckets stay | 2.5 | 3.8 | 4.8 | 5.7 | 6.4 |
| They are evicted | 1.7 | 2.0 | 2.4 | 2.3 | 2.4 |

When that storm ended, one node rose to 71,000 locks and kept 60,000. The workload lists and removes its shared
directories then, and freeing a bucket did not release its lock. It now does.

## The unclean stop

After the first storm (`09bbc70`), stopping 64 nodes took 52 s, and two were fenced. One of the two
errors can come only from a coordinator that has been deposed. The logs were not kept, and **the cause
is not established**. Besides its older code, that run differed from the following in two ways: its nodes still had the
locks of every removed file, about 160,000 each, and half of its image was on ext4.

| Attempt to reproduce it, with the parallel unmount | Result |
|---|---|
| 64 nodes that have created 1,000 files each, four times | Clean, 2-3 s |
| 60,000 locks per node | Clean, 10 s. No function has over 6% of the profile |
| 32,000 locks per node, with all daemons and the stand-in bound to one CPU | Clean, 12 s |
| Simulation: 12 nodes leave at random times and pause for up to 2.5 s, 1,500 seeds | Clean. 50 seeds are now a test |
| The two later storms | Clean, 4.6 s and 2.7 s, and so was `fsck` |

So the parallel unmount alone does not cause it, and we found no race in the succession of leaving
coordinators. A coordinator that stalled for the 5 s of the silence timeout would explain it.

## Lookup and create

`bench populate` showed 2.0x for lookup and 5.3x for create, against a target of 2x. It does not compare
like with like: its 2,000 lookups cache the 390 directories of the small volume before the creations
start. `scripts/measure-cold-names.py` uses each directory once after a remount. By that method the same
code had ratios of 1.2 to 1.6. What remains fits one more cold level: the large volume has 195
parent directories instead of 2, and its large directory has a deeper index.

A first operation in a directory read its inode, its index, a bucket record, the bucket's block and the
file's inode, each named by the previous one. We tried two changes and kept both:

1. The lookup of a directory requests its index lock together with its open and inode locks.
2. The record after the inode is read together with the inode. `mkdir` claims the two in sequence, so it
   is usually the index. The read is valid because the index lock is already held, which needs change 1.
   A wrong guess, as after records have been reused, wastes the read of one sector.

Cold medians in the tree, in ms, as the middle and range of three alternating runs:

| Version | Lookup, 400,000 | Lookup, 40 million | Create, 400,000 | Create, 40 million |
|---|---|---|---|---|
| `c20dd40` | 5.86 (5.81-6.82) | 9.20 (8.99-10.89) | 5.13 (4.55-6.07) | 8.39 (7.80-9.88) |
| With 1 | 5.33 (5.22-5.33) | 8.25 (7.52-9.32) | 4.66 (4.47-4.80) | 7.76 (7.42-8.45) |
| With 1 and 2 | 4.33 (4.25-5.08) | 6.69 (6.51-6.76) | 3.92 (3.88-3.94) | 5.95 (5.87-6.43) |

Change 1 gains 8 to 10%, with ranges that mostly overlap, and change 2 another 16 to 23%. Neither
affects the large directory. The ratio of `bench populate` for create is now over 7x, although the large
volume's latency in the tree fell from 6.3 to 3.9 ms: with the image on tmpfs and a quieter host, the
cached case takes 0.2 to 0.5 ms. That is less than one disk read, so no cold creation can be within 2x.

### Read-ahead in a large directory

A directory of a million names has thousands of buckets, so 2,000 lookups left most creations with two serial
reads. After 32 misses in a directory, each miss now loads 32 adjacent buckets in parallel, until it has loaded
as much as the bucket cache holds. That directory takes about 85 MB, so buckets may now use up to 42% of
`cache_size` while file data does not need it. With a full data cache they have an eighth, as before, and the
directory fits only with a `cache_size` of about 700M.

`bench populate` in the large directory of the large volume, one run each, in ms:

| Version | Lookup: median, mean, p99 | Create: median, mean, p99 |
|---|---|---|
| Before | 2.69, 2.56, 3.58 | 1.65, 1.29, 2.56 |
| After | 1.22, 1.54, 4.22 | 0.26, 0.30, 0.74 |

The tree gains nothing. Nearly every operation there is the first in its directory, which takes one lock round
trip and three dependent reads: inode with index, bucket record, bucket block. Removing one needs another disk
format, and even a single read would miss the target.

## The main job on the large volume

At 1,500 files/s, with half of each image on ext4, the scratch p99 of one volume varied from 22 to 97 ms,
which hid any difference. At 1,000 files/s on tmpfs it stays between 10 and 12.2 ms, and the large
volume is 1 to 9% slower in each of five pairs. Those runs had 16 nodes and `--scale 0.02`.

For the full job on 64 nodes, ten fillers at idle priority took 21 minutes, and their image 23 GiB. We had
time for only one run on it, between two on an empty volume.

## The 270 inodes

An earlier run still counted 270 inodes 9 s after 2.1 million files were deleted. We could not reproduce
that. The count returned to 3 within a second after 100,000 files, and after 192,000 and 768,000 on a
full volume with the deleting node stopped partway. After 4,500 directories that two nodes had cached
it was 10, the buckets of the root, with no orphan. `df -i` counts records, so 270 would fit the buckets
of one directory of that run that something still had open, but that is a guess.

## Stopping a local cluster

`cluster down` unmounted one node after the other. With 32 threads, 1,000 idle nodes stop in 19 s
instead of 28 s, in one run each. The rest was not profiled.

## A counter that was never read

The load generator read no node counter from its client threads. They have private descriptor tables,
and the mountpoint was resolved through `/proc/self/fd`, which shows the main thread's. Earlier reports of
`bench farm` therefore lacked up to two seconds of lock messages.
