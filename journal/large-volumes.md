# Forty million files

## Problem

The targets for a volume of 40 million files, and for an unlink storm on it, had never been measured.
The figures are in [benchmarks](../docs/benchmarks.md#forty-million-files). This page has what it took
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

## Lookup and create

The target of 2x is missed for create, and no change was tried. A first operation in a directory reads
its inode, its index, a bucket record, the bucket's block and the file's inode, each named by the
previous one. Requesting the index lock together with the inode lock would save about 0.3 ms of 7.
Reaching 2x needs fewer levels on the disk, which is a change of format.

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
