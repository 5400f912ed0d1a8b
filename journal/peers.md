# Measuring beside OCFS2, GFS2, MooseFS and GlusterFS

[Release 1.3.0](platforms-1.3.md#other-filesystems) was measured later. The results of 1.1 miss the target of ping-pong, and on 16 cores those of shared scratch. This
page has the profiles and the attempts.

## The ratios depend on the sitting

Medians of rollfs and of the better peer, per second:

| | `3347d84`, 16 cores, the other 16 overloaded | `442b73d`, 16 cores | `442b73d`, 32 cores |
|---|---|---|---|
| Shared scratch, guests | 735 / 204 = 3.6 | 528 / 82 = 6.4 | 713 / 58 = 12 |
| Publish, guests | 113 / 62 = 1.8 | 59 / 21 = 2.8 | 59 / 20 = 3.0 |
| Ping-pong, guests | 156 / 220 = 0.71 | 87 / 73 = 1.2 | 74 / 55 = 1.4 |
| Hot read, guests | 4,454 / 67,114 = 0.07 | | 5,454 / 38,134 = 0.14 |
| Shared scratch, native | 33,944 / 5,430 = 6.3 | 28,820 / 4,004 = 7.2 | 36,579 / 2,760 = 13 |

**The peers were slower in the second sitting, so these columns do not measure a gain of rollfs.** So was the FUSE
floor in the guests, by 27 to 35%. The host took about 3% of the busy CPU time during the native runs. We ran the middle
column because the last one looked too good. The peers lose from more cores, perhaps because more of their wakeups
then reach a halted CPU; we did not verify that. In the middle column, the idle clusters of the same table shared
the 16 cores, and a compilation at idle priority overlapped 16 s of shared scratch in the guests.

## Where the stand-in runs

| Setup | Result |
|---|---|
| Inside guest 0, on the virtio disk | 4 guests: 205 shared scratch files, 31 publishes and 38 ping-pongs per second. One emulated guest does the disk work of all, which the kernel filesystems get from the host |
| On the host, through a tap device | Chosen. The first pass over 2,000 files of 64 KiB had a p99 of 513 ms |
| The same with `net.unix.max_dgram_qlen=512` instead of 10 | 116 ms. The switch uses datagram sockets, and one read is a burst of 45 packets. All filesystems get this setting |

The host's load matters more than any of this. Shared scratch in 8 guests gave 2 to 16 per second while
compilers overloaded the same cores, 75 to 174 while they shared them, and 633 to 845 with the cores to
itself. Only figures of one sitting can be compared.

## Profiles in a guest

`perf record -a -e cpu-clock` for one run of 4 s in one of 8 guests, in percent of its two CPUs. The host was busy, and the
build had [lock prediction](lock-prediction.md) but not yet [polling](polling.md). Counts are per operation; those of publish include
its later verification and unlink.

| Workload | Idle task | Daemon, kernel | Daemon, user | FUSE requests that the caller waits for | Lock messages | Commits |
|---|---|---|---|---|---|---|
| Shared scratch | 68 | 12 | 12 | 7 | 4.0 | 0.4 |
| Publish | 72 | 13 | 11 | 16 | 31 | 4.2 |
| Ping-pong | 86 | 6 | 5 | 2 | 2.1 | 1 |
| Hot read | 63 | 11 | 10 | 3.7 | 0 | 0 |

Each workload is one serial chain of wakeups. No function of the daemon takes 1%, except CRC32C with 4% of publish.

## Shared scratch: 6.4x and 7.2x on 16 cores instead of 10x

Natively with 64 mounts, a file costs 3.15 lock messages and 0.09 commits, so the disk is not involved.
The profile is flat, and its top two entries are wakeups (`_raw_spin_unlock_irqrestore`,
`finish_task_switch`); [the main job's](capacity-profile.md) is alike. Each file takes one bucket lock from a master and
returns it. On 32 cores, that makes it 5 times as expensive as a private file natively, and 2.8 times in the guests.
There, Linux 6.1 also sends a GETATTR after each CREATE and UNLINK.

| Attempt | Result |
|---|---|
| [Remove the lock convoys](directory-cold-start.md) of a directory that many nodes start to write | Kept. The longest call of the first native run was 36 ms; it had been 377 ms on shared cores |
| [Ship the operations to an owner](operation-shipping.md) | 2 to 14% with 64 nodes and an owner per bucket. It needs the same three messages |
| Four lock masters instead of 63 (same page) | 40% with 64 nodes on 8 cores. [Not the default](capacity-profile.md#attempts-in-the-product), so not used here |

## Ping-pong: 1.4x instead of 2x

A turn has three serial disk commands: the home write of the inode before its lock moves, the read of the
data, and the commit of the write. In the guests each is a network round trip, on top of one to the lock master.
GFS2's disk is local and its daemon is the kernel.

| Attempt, measured natively | Result |
|---|---|
| Protocol 1.1 carries the inode in its lock value | The median turn takes 2.9 to 3.3 ms against 3.4 to 3.8 ms, with the default latencies and four runs each |
| [The read requests EX](lock-prediction.md#ping-pong) | From 811 to 1,118 turns/s without injected latency |
| The writer releases the lock unasked | From there to 1,324 |
| [The lock moves before the home write](lock-prediction.md#what-did-not-help) | No gain without injected latency, and unsafe |

Twice GFS2 would need the data to travel with the lock.

## Publish

Each MiB is about 700 packets through an emulated card, against a few virtio requests for OCFS2. The load generator's
buffer is not page-aligned, so the kernel splits its write of 1 MiB in two, and each part is committed.
[Lock prediction](lock-prediction.md#publish) gains about 10% natively with the default latencies.

## Hot read: 0.14x

The FUSE floor is at 0.15x, because `open`, `read` and `close` are requests. rollfs went from 55% of the floor
to 93%; it now [polls](polling.md) for the next request, which the floor does not do.
[The page cache](page-cache.md) gains 2.4 times and returns wrong data.

## Applications

OCFS2 takes about 0.19 s for each file of `tar -x` in 8 guests, and `strace` puts that time in the creating `openat`.
Its guests retransmitted at most 8 of 19,000 TCP segments, so the switch is not the cause. This is why the source tree of the guests
is so small. The losses of rollfs there, `rm -rf` and the imports, were not profiled.

## Method

The *peer harness* starts the other filesystems and contains the load generator, `fsload`. It is not
part of this repository. Prepare it as its README says, and install `vdeplug`. As root, this starts one
filesystem and runs the workload that each line of its input names:

```
printf '%s\n' populate scratch-private scratch-shared hot-read publish ping-pong applications |
  DURATION_SECONDS=3 SOURCE_TREE=/usr/include/linux/netfilter \
  scripts/peers/measure.sh build/release/rollfs "$HARNESS" "$WORK" gfs2 8
```

The other guests are `ocfs2`, `rollfs`, `floor` and `ext4`. For them, `fsload` was compiled with
`kHotFileCount = 200`. The native filesystems are `moosefs`, `glusterfs` and `rollfs-native`, with
`SOURCE_TREE=/usr/include/linux`. `MOUNT_OPTIONS=writeback` selects that mode.

| Part | Setup |
|---|---|
| Host | A 32-core AMD EPYC virtual machine with Linux 7.3 |
| Guests | Linux 6.1.197 under QEMU 7.2 without KVM, with 2 vCPUs and 1.5 GiB each |
| OCFS2, GFS2 | 8 journals, `noatime`, no fencing for GFS2 |
| MooseFS 3.0.117, GlusterFS 10.3 | One data server on tmpfs, one copy, default caching |
| rollfs | Default options, protocol 1.1, no injected latency. Its daemons raise their own priority |
| FUSE floor | One in each guest, so it runs only the workloads that share nothing |

The filesystems of a table stayed mounted and took turns, one run each. The host had no other load than
the idle clusters, which took up to 5 cores. The applications ran in all guest clusters at once, and
partly beside the native ones. Other load may have slowed the second run on OCFS2. Emulation inflates CPU,
network and disk costs unevenly, so compare guest figures only with each other.
