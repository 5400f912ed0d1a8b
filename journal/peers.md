# Measuring beside OCFS2, GFS2, MooseFS and GlusterFS

[The results](../docs/peers.md) miss four targets. This page has what we know of the causes. None of the
four was closed; only the first has a CPU profile, taken natively.

## Where the stand-in runs

| Setup | Result |
|---|---|
| Inside guest 0, on the virtio disk | 4 guests: 205 shared scratch files, 31 publishes and 38 ping-pongs per second. One emulated guest does the disk work of all, which the kernel filesystems get from the host |
| On the host, through a tap device | Chosen. The first pass over 2,000 files of 64 KiB had a p99 of 513 ms |
| The same with `net.unix.max_dgram_qlen=512` instead of 10 | 116 ms. The switch uses datagram sockets, and one read is a burst of 45 packets. All filesystems get this setting |

The host's load matters more than any of this. Shared scratch in 8 guests gave 2 to 16 per second while
compilers overloaded the same cores, 75 to 174 while they shared them, and 633 to 845 with the cores to
itself. Only figures of one sitting can be compared.

## Shared scratch: 3.6x and 6.3x instead of 10x

Natively with 64 mounts, a file costs 3.15 lock messages and 0.09 commits, so the disk is not involved.
The profile is flat, and its top two entries are wakeups (`_raw_spin_unlock_irqrestore`,
`finish_task_switch`). Each file moves one bucket lock, which wakes a master and the previous holder.
That makes it 3.8 times as expensive as a private file natively, and 2.9 times in the guests. There, 10x
would be 2,040 per second, which is the rate of rollfs in private directories. It takes a design with no
message per file.

**The first second is slow:** 4,500 per second with a longest call of 377 ms, then 14,700 and 15,300
(on shared cores). By the code, a new directory has one bucket under one exclusive lock. It becomes
shared after three changes of the writer, and then splits 16-fold each time a node has seen four
contended changes: three steps to 4,096 buckets, each of which stalls all writers. Splitting in one step
was not tried. It would give that many records to every directory that is briefly contended.

## Publish: 1.8x instead of 2x in the guests

Each MiB is about 700 packets through an emulated card, against a few virtio requests for OCFS2.
Natively the ratio is 2.9x. The load generator's buffer is not page-aligned, so the kernel splits its write of
1 MiB in two, and each part is committed. With the rename and the later unlink, we counted 4.2 commits and
18 lock messages per file. [Smaller disk writes](bulk-transfers.md) are in the measured commit; their gain
here was not isolated.

## Ping-pong: 0.71x instead of 2x

A turn has three serial disk commands: the home write of the inode before its lock moves, the read of the
data, and the commit of the write. In the guests each is a network round trip, on top of two lock
transfers. GFS2 pays for the same transfers, but its disk is local and its daemon is the kernel.

Protocol 1.1 carries the inode in its lock value and forwards contended writes. Natively, with the
default injected latencies and four runs each, the median turn takes 2.9 to 3.3 ms against 3.4 to 3.8 ms
under 1.0. Twice GFS2 would need the data to travel with the lock, and the home write to leave the path.

## Hot read: 0.07x

The FUSE floor is at 0.12x, because `open`, `read` and `close` are requests. rollfs reaches 55% of it,
probably because on Linux 6.1 it [caches no attributes from a lookup](../docs/mount.md#what-the-kernel-caches);
the requests were not counted. [The page cache](page-cache.md) gains 2.4 times and returns wrong data.
