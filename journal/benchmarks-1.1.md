# Benchmarks of release 1.1

These figures were taken on release 1.1.1 or on the earlier commit that a section names. The targets are those of 1.1, and
"current" means `12fc1c2`. [Benchmarks](../docs/benchmarks.md) has the capacity of 1.2.

The main job is the [render farm workload](../docs/development/bench.md#farm) on 64 nodes. Its headline number is the
[scratch capacity](../docs/development/bench.md#scratch-capacity): the highest rate of scratch files that holds for 5
minutes with a p99 of at most 25 ms. [It is 11,563 files/s](#scratch-capacity), against 5,313 for the
baseline and a target of 40,000. At 5,000 files/s, [the p99 is 11.6 ms](#main-job-at-5000-scratch-filess),
against 22.0 ms for the baseline and a target of 10 ms. These are medians of three runs. **Both targets are missed.**

## Method

| Version | Commit | Final trial |
|---|---|---:|
| Current | `12fc1c2f8fcc460b915e4491b7571bf932bf090e` | 300 s |
| Baseline, the first complete version | `d46d2a8b1f16b76425c502ac2a4b13b5a6bcd3c2` | 30 s |

Release 1.1.1 also has a later change of the lock bounds (`86dc624`), which these runs do not cover.

Six runs alternated on an otherwise idle 32-core virtual machine (AMD EPYC family 25, Linux 6.18.44).
Its host was shared: *steal* is the time that the vCPUs waited for the host, as a share of 32 times the run's duration.
Each version, built with `make build`, ran its own cluster, with 0.5 ms of disk latency, a network round
trip of 0.2 ms, the image on tmpfs and the disk stand-in at nice -10. The current load generator served both:

```
rollfs cluster up /dev/shm/farm --nodes 64 --size 200T -o cache_size=256M
disk_pid=$(cut -d ' ' -f 1 /dev/shm/farm/run/disk.pid)
renice -n -10 -g "$disk_pid"
echo -10 >"/proc/$disk_pid/autogroup"
rollfs bench farm --mounts "$(seq -s, -f /dev/shm/farm/mnt/%g 0 63)" --find-capacity \
  --rate 5000 --warm-up 45s --trial-duration 10s --duration 300s --keep-files --json
rollfs cluster down /dev/shm/farm
rollfs cluster fsck /dev/shm/farm
```

For one version, a script runs these steps. It passes its options to `bench farm` and also prints the size
of the image. `NODES` overrides the number of nodes.

```
scripts/measure-farm.sh build/release/rollfs /tmp/farm-result --rate 5000 --warm-up 45s --duration 300s
```

## Scratch capacity

The median is 11,563 files/s (range 10,938-13,125), 2.2 times the baseline's 5,313 (2,422-6,375).
**The baseline had to hold its rate for only 30 s, which favours it.** The current version held its rate
for the full 300 s. The latencies are from these final trials:

| Run | Version | Capacity, files/s | Scratch p99, ms | Background p99, ms | Steal |
|---:|---|---:|---:|---:|---:|
| 1 | Baseline | 2,422 | 21.8 | 9.2 | 3.0% |
| 2 | Current | 10,938 | 18.2 | 8.3 | 0.2% |
| 3 | Baseline | 6,375 | 22.3 | 10.2 | 0.04% |
| 4 | Current | 13,125 | 22.8 | 9.9 | 0.04% |
| 5 | Baseline | 5,313 | 22.5 | 10.1 | 0.1% |
| 6 | Current | 11,563 | 17.9 | 8.4 | 0.1% |

- No run reported a failed call or wrong data, and `fsck` found every volume clean.
- The baseline's p99 is above 21 ms at every rate, so a few ms move its capacity far. Run 1 had the most
  steal and probably understates it.
- Part of the gain is in the test setup. The current version injects the 0.2 ms round trip as one delay, and the
  baseline as one per direction, which takes more timer wakeups.

The [journal](capacity-profile.md#final-trials-of-5-minutes) has every trial.

In [single searches](capacity-profile.md#result) on machines of the same kind, the capacity
with `--fsync` was 7,969 files/s (commit `a9169dd`), and that of the [FUSE floor](../docs/development/bench.md#fuse-floor) 54,000.

## Main job at 5,000 scratch files/s

These are **trials of 10 s**, not 5 minutes: the first one after the warm-up in each of the six runs.
Latencies are in ms, as the median and the range of three runs.

| Version | Scratch p50 | p99 | p99.9 | Background p99 |
|---|---|---|---|---|
| Current | 2.43 (2.21-2.59) | 11.6 (11.0-12.5) | 15.7 (14.5-16.9) | 6.2 (6.0-6.5) |
| Baseline | 3.26 (3.23-10.2) | 22.0 (22.0-71.7) | 31.7 (31.7-114) | 10.4 (10.2-31.2) |

- The baseline's highest figures are from run 1. The repetition of that trial had a p99 of 36.9 ms.
- A new cluster is slower. During the 45 s of warm-up, the p99 was 94 to 156 ms, and the baseline's 156 to 1,769 ms.
- The figures need spare CPUs. Arrivals are open-loop, so they queue on an overloaded machine: with a steal
  of 6.5% to 42%, [earlier versions](scratch-capacity.md#early-runs-at-5000-filess) had a p99 of 18 to 210 s.

## Targets

The absolute targets are for 64 nodes on 32 cores. Unless a row or its link says otherwise, its
figures are from [the 8-core machine](#the-8-core-machine), as the range of three runs.

| Measure | Target | Result |
|---|---|---|
| Scratch capacity | 40,000/s, and 40% of the [FUSE floor](../docs/development/bench.md#fuse-floor) | **Missed:** [11,563/s](#scratch-capacity) on 32 cores, which is about a fifth of the floor ([profile](capacity-profile.md)). With 16 nodes on 8 cores it is 3,900/s, against 17,850/s for the floor ([journal](scratch-capacity.md)). [Closed-loop rates](#scratch-files-beside-the-fuse-floor) |
| Scratch p99 at 5,000/s | 10 ms | **Missed:** [11.0-12.5 ms](#main-job-at-5000-scratch-filess) on 32 cores, in trials of 10 s. In earlier runs, the 5% of files that a second node opens set the p99 ([journal](lock-prediction.md)) |
| Size of the main job's image | Under 50 GB | Met: 28-31 GiB in [eight runs](scratch-capacity.md#early-runs-at-5000-filess) of versions up to 0.1.0 |
| Longest call of the main job ([P5](../docs/promises.md#p5-bounded-stall)) | 30 s | 0.12 s for release 0.1.0 on an idle machine. **Exceeded** in [two runs](scratch-capacity.md#early-runs-at-5000-filess) of earlier versions, with 33 and 43 s, under overload and with no injected fault |
| Lock messages per scratch file | 0 in a private directory; 5 in a shared one | Met: 0.000 in private directories. In a shared one, 3.49-3.53 at 8 nodes and 4.23-4.36 at 256, in two runs each (`bench scratch-private`, `bench scratch-shared`) |
| Against OCFS2 and GFS2 | 10x on shared scratch; 2x on publish and ping-pong | **Missed** on ping-pong, with 1.4x. Met on publish with 3.0x, and on shared scratch with 12x, but **6.4x** on 16 cores. Private scratch is at 0.98x and hot reads at 0.14x ([peers](../docs/peers.md)) |
| Against MooseFS and GlusterFS | 10x on scratch; 2x on publish and hot reads | Met: 13x in a shared directory, but **7.2x** on 16 cores; 45x in private directories, 3.9x and 9.9x ([peers](../docs/peers.md)) |
| Hot `stat` and negative lookup | Half the rate of ext4 | Met in two runs of `bench stat` at commit `dc1e383`, beside one on ext4: 454,000-465,000/s against 692,000, and 634,000-659,000/s against 1,053,000. At depth 8 over 100,000 names, 16,500-17,700/s against 250,000 |
| Sequential 1 MiB | Read 1.5 GB/s; write 0.6 GB/s, and 1.5 GB/s with `writeback` | **Missed:** 1.16, 0.47 and 1.04 GB/s ([below](#sequential-and-small-writes)) |
| 4 KiB writes | 1,200/s, and 70% of the FUSE floor with `writeback` | Met: 1,229-1,271/s, though overwrites missed in one run of three. Met with `writeback` ([below](#sequential-and-small-writes)) |
| Appends to one file from 64 nodes | 5,000/s | Met under protocol 1.1: 21,258-24,150/s (`bench append`). 226-269/s under protocol 1.0 |
| Cold `ls -l` of 100,000 files | 6,000 entries/s | Met: 15,549-19,088/s (`bench listing --tree` after a remount, commit `4ba3156`) |
| untar, `git checkout`, `rm -rf`, Python import | Report | [Below](#applications) beside ext4, and with smaller trees [beside the peers](../docs/peers.md#applications) |
| Node lost under load | 1 s; in its files 4 s if killed, 7 s if silent, 20 s if isolated | Met, also for 8 killed at once: 0.08 s and 3.5 s on 32 cores. Some locks that the 8 had recently used, or their neighbours, wait as if held ([measured stalls](../docs/promises.md#measured-stalls)) |
| Space freed after the last close | 1 s at p99 | Met: p99 93-97 ms (`bench reclaim --files 100 --size 8M`, 8 nodes) |
| Space freed after eviction | 1 s at p99 | **Missed:** 2.2-2.5 s after a killed holder leaves the member list, and 3.2-3.6 s after the kill, in 8 trials. Its locks stay held until its lease has expired and its log is replayed ([attempts](lock-bounds.md#space-freed-after-an-eviction)) |
| Live upgrade | 250 ms on the node, 50 ms on the others | **Missed** under the full main job on 64 nodes. At 700 files/s, met on the node ([pause](../docs/handover.md#pause)) |
| `mkfs` of 200 TB | 10 s | Met: 0.18-0.26 s |
| Lookup and create with 40 million files | At most 2x slower than with 400,000 | Met when both volumes are cold: 1.1x to 1.6x. In `bench populate`, where the small volume is mostly cached, met for lookups and in the large directory, and **missed** for the first creation in a directory, at 7.6x ([below](#forty-million-files)) |
| `fsck` of 40 million files | 10 minutes and 8 GiB | Met: 102 s and 1.4 GiB, in one run of `09bbc70` |
| Main job with 40 million files | Within 20% of an empty volume | Met in one short run of the full job on 64 nodes: within 6% ([below](#forty-million-files)) |
| Unlink storm | Bounded backlog, memory and messages | Met: all three level off, with 22 MiB in the largest daemon. With `mirror=recent`, only 200 s are measured ([below](#unlink-storm)) |
| 1,000 nodes | Mounted in 60 s, with all promises holding | Mounted in 1.8 s. **P5 is missed** during the loss of 50 nodes: writes to files that all nodes read and append to take over 30 s ([below](#scale)) |
| Memory per idle node | 32 MiB | Met: 16-21 MiB ([below](#memory)) |
| Memory per cached lock | 256 B | Met by the lock itself: 216 B ([lock manager](../docs/design/lock-manager.md)) |
| Caches | Within `cache_size` | Met by the counted sizes, which include inodes and locks. **Missed** by the resident size, which can reach 1.4 times `cache_size` ([below](#memory)) |

## The 8-core machine

A virtual machine with 8 cores (AMD EPYC family 26), 32 GiB and Linux 7.3, on a shared host: the same
run varies by 30% or more. It ran the nodes, the disk stand-in and the workload. Clusters were started
as follows, with the image on tmpfs, the default latencies and the stand-in at nice -10:

```
rollfs cluster up DIRECTORY --nodes N -o cache_size=256M
```

The figures are from commit `d84bffb`, unless their section names another. Those of `stat`, appends
and the capacity of 16 nodes are from their [journal](README.md) entries, on a machine of the same kind.

## Scratch files beside the FUSE floor

`bench scratch-private` and `bench scratch-shared` with `--threads 4 --duration 3s` on 8 mounts, in
files per second. These are rates at saturation, not the capacity at a p99 of 25 ms.

| Directory | rollfs | FUSE floor |
|---|---|---|
| One per mount | 39,299-40,586 | 37,837-44,276 |
| One for all | 5,436-6,088 | 38,059-40,483 |

## Sequential and small writes

`bench sequential` and `bench small-write --duration 1s` on two nodes with the default latencies and the
image on tmpfs. Commit `4e90576`, on an idle 32-core virtual machine (AMD EPYC family 26, Linux 7.3):

| Measure | Runs | Range |
|---|---:|---|
| Write in 1 MiB calls, MB/s | 2 | 463-473 |
| The same with `writeback` | 3 | 1,007-1,067 |
| Read on the other node, MB/s | 5 | 1,124-1,238 |
| 4 KiB writes that extend a file, per second | 3 | 1,229-1,271 |
| 4 KiB overwrites, per second | 3 | 1,185-1,275 |

Transfers are limited by one thread of the daemon and one of the stand-in, and so depend on the machine. On
16 cores of another one, commit `3347d84` reached medians of 624, 1,381 and 1,507 MB/s. Its 4 KiB writes with
`writeback` ran at 11,927-12,139/s there, against 11,495-12,393/s for the FUSE floor. The
[journal](bulk-transfers.md) has the profile and the attempts.

## Applications

[`scripts/measure-applications.sh`](../docs/development/bench.md#applications) on two nodes, with a source tree of 7,991
files and 122 MB. The imports run on the second node. ext4 is on the machine's virtual disk, and
works in its page cache. Times are in seconds.

| Step | Default | `writeback` | ext4 |
|---|---|---|---|
| `tar -x` | 25.5-26.2 | 7.2-8.9 | 0.39-0.49 |
| `git checkout` | 16.3-18.4 | 5.4-6.8 | 0.57-0.73 |
| `rm -rf` | 2.3-3.1 | 2.3-2.7 | 0.25-0.31 |
| Python import, first | 0.95-1.10 | 0.97-1.19 | 0.13-0.20 |
| Python import, again | 0.31-0.36 | 0.26-0.36 | 0.12-0.17 |

In the default mode each `write` waits for the disk, and `tar` writes 10 KiB at a time.

## Forty million files

The large volume has one directory of a million files and 39,000 of 1,000. The small one has 10,000
and 390 of 1,000. [`volume_filler`](../docs/development/bench.md#closed-loop-workloads) created both.

```
scripts/measure-cold-names.py lookup|create B/t --files 40000000 --large-directory-files 1000000
rollfs bench populate --mounts A,B --tree t --files 40000000 --large-directory-files 1000000
```

The script uses each directory of the tree once, so both volumes are cold. `bench populate` makes
2,000 lookups before its creations, which leaves most of the small volume cached and little of the
large one. These are median latencies in ms after a remount, in three alternating runs. The script measured commit
`111c12c`. `bench populate` measured builds from `4e90576` to `4ba3156`, on a 32-core machine with other load.

| Method | Operation | 400,000 files | 40 million files | Ratio of the middle runs |
|---|---|---|---|---|
| Both cold | Lookup in the large directory | 2.88-4.42 | 3.50-3.65 | 1.1 |
| | Lookup in the tree | 4.25-5.08 | 6.51-6.76 | 1.5 |
| | Create in the large directory | 1.77-1.81 | 2.55-3.15 | 1.6 |
| | Create in the tree | 3.88-3.94 | 5.87-6.43 | 1.5 |
| `bench populate` | Lookup in the large directory | 1.10-1.39 | 1.14-1.38 | 1.0 |
| | Lookup in the tree | 2.59-2.94 | 3.78-4.22 | 1.5 |
| | Create in the large directory | 0.07-0.27 | 0.16-0.28 | 1.1 |
| | Create in the tree | 0.45-0.51 | 3.30-4.35 | 7.6 |

The large directory takes about 85 MB in the cache, which `cache_size=256M` gives it only while little file data
is cached.

The full main job ran on 64 nodes with `--rate 5000 --warm-up 12s --duration 12s`, at commit `4ba3156` on the
32-core machine without other load. These are all three runs, in their order, in ms:

| Volume | Scratch p50 | Scratch p99 | Background p50 | Background p99 |
|---|---:|---:|---:|---:|
| Empty | 2.40 | 15.1 | 1.06 | 8.58 |
| 40 million files | 2.14 | 15.9 | 0.92 | 9.09 |
| Empty | 2.03 | 15.2 | 0.89 | 8.70 |

## Unlink storm

64 nodes ran `bench unlink-storm --threads 1` for 10 minutes, while 128 `rm -rf` processes removed
5 million files, nearly all that the volume had. The CPUs were saturated, and for two minutes also ran tests.
One run of commit `4ba3156`:

| Minute | 0 | 1 | 2 | 3 | 4 | 6 | 8 | 10 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Median daemon, MiB | 11.4 | 17.4 | 18.2 | 19.4 | 19.7 | 20.2 | 20.2 | 20.6 |
| Largest daemon, MiB | 14.9 | 18.9 | 19.2 | 21.5 | 21.5 | 21.5 | 21.5 | 22.0 |
| Most cached locks on a node | 3,261 | 5,348 | 5,358 | 5,652 | 6,236 | 6,035 | 6,982 | 6,280 |

| Figure | Result |
|---|---|
| Scratch files | 1,294,931, with no error; the slowest took 0.55 s |
| Removed files | 3.3 million during the storm, and all after 896 s |
| Orphans on all nodes | A median of 63, at most 92, and 0 at the end |
| Lock messages | 8.9 per scratch or removed file during the storm, and 10.1 per removed file after it |
| Daemons after the removal | A median of 23 MiB. One rose to 82 MiB while the workload listed and removed its 201 shared directories |
| `cluster down` and `fsck` | All nodes left cleanly in 4.5 s, and the volume was clean |

The builds that this page calls `4ba3156` did not yet have `mirror=recent`. Commit `dc1e383` has it, and ran one storm
of 200 s with 1.5 million files. Its largest daemon had 34 MiB after 3 minutes, and a removed file cost 21 lock
messages. The removal ran at 2,300 files/s during those minutes, against 6,200/s above.

## Scale

### From 1 to 1,000 nodes

```
LOSS_NODES=0 NODE_COUNTS="1 4 16 64" DURATION_S=12 scripts/measure-scale.sh build/release/rollfs /tmp/small
LOSS_NODES=0 NODE_COUNTS="256 1000" DURATION_S=24 scripts/measure-scale.sh build/release/rollfs /tmp/large
```

These are single, short runs of a reduced main job: `--scale 0.1`, 2,000 files/s and `cache_size=16M`, after
a warm-up as long as the measurement. Throughput is that of `unlink-storm`, over a third of that time. The
build is commit `46855b9` at `-O2`. The 32-core machine was 97% idle before the runs, whose own threads
raised the load average to 1,030.

![Throughput and p99 by node count](scale.svg)

| Nodes | `cluster up`, s | Throughput, files/s | Farm, files/s | p50, ms | p99, ms | Background p99, ms |
|---:|---:|---:|---:|---:|---:|---:|
| 1 | 0.2 | 8,480 | 2,006 | 0.4 | 1.3 | 1.4 |
| 4 | 0.3 | 9,760 | 1,975 | 0.81 | 8.1 | 4.5 |
| 16 | 0.3 | 28,250 | 2,000 | 0.88 | 8.1 | 6.7 |
| 64 | 0.3 | 30,920 | 1,996 | 1 | 8.6 | 7.4 |
| 256 | 0.5 | 19,390 | 2,005 | 1.6 | 11.1 | 8.1 |
| 1,000 | 1.8 | 4,860 | 2,009 | 2.8 | 28.2 | 28.7 |

Every `fsck` was clean. With 1,000 nodes the p99 **misses** 25 ms. Their throughput is from new directories
that were probably still splitting: it was 285/s in the 7 s before.

### Losing 50 of 1,000 nodes

```
NODE_COUNTS= DURATION_S=15 scripts/measure-scale.sh build/release/rollfs /tmp/loss
```

The same farm ran without a warm-up, beside `bench history` with an interval of 5 s, which saturates the CPUs. This
is one run of commit `12fc1c2`, beside a compiler at idle priority. No answer was wrong and `fsck` was clean. The
scratch p99 was 5.8 s.

**The limit of 30 s per call is missed** by 19 calls. The ten that the report lists took up to 31.9 s, on the logs
that every node reads and appends to. The [journal](scale.md) has the analysis.

### Cold start

```
rollfs bench farm --mounts MOUNTS --scale 0 --rate 2000 --warm-up 5s --duration 3s
```

This is the scratch p99 in ms on a new cluster of 64 nodes on 8 cores, in three alternating runs.

| Build | First 5 s | The next 3 s |
|---|---|---|
| 1.1.0 | 1,393 to 2,425 | 17 to 18 |
| Commit `a63e336` | 324 to 451 | 20 to 23 |

### 64 machines

Each was a virtual machine with 2 cores and two mounts, so that a second node can open files: 128 nodes with
default options. The stand-in had one with 8 cores, with the image on tmpfs and no injected latency. The links
are tunnels with a round trip of 1 ms at best and about 70 MiB/s per machine, and their speed varies.

```
rollfs bench farm --mounts /mnt/0,/mnt/1 --name run --seed 1 --process-count 64 --process-index INDEX \
  --scale 0.05 --rate RATE --warm-up 20s --duration 15s --keep-files
```

These are single runs of commit `e560dc4`, which had a [different split policy](scale.md). Latencies
are in ms, as the median over the machines, with the worst machine in parentheses.

| Rate | Completed | p50 | p99 | p50 with a second node | Background p99 | Sent by the stand-in, MiB/s |
|---:|---:|---:|---:|---:|---:|---:|
| 1,000 | 994 | 5.5 | 45 (79) | 37 | 21 (35) | 15 |
| 5,000 | 5,001 | 4.8 | 43 (101) | 34 | 23 (59) | 28 |
| 10,000 | 9,942 | 6.3 | 75 (113) | 54 | 42 (80) | 45 |
| 15,000 | 14,958 | 10.0 | 180 (508) | 91 | 98 (178) | 62 |

**No rate meets the p99 of 25 ms.** The limits are:

- **Latency: round trips.** The 5% of the files that a second node opens take 34 ms even at a low rate.
  The others have a p99 of 19 ms at 5,000/s.
- **Rate: the link of the stand-in.** It is nearly full at 15,000/s, while the median machine uses one of
  its two cores.
- **Cold start.** New shared directories stall while they split: the p99 of the first 20 s is 1.4 s at
  5,000/s and 5 s at 10,000/s.

In a run of 90 s at 10,000/s with commit `c76532f`, one machine with two lock masters lost power after 50 s.
It was evicted and recovered in 5.2 s. Scratch files stopped on all machines for that time, the longest call
took 5.4 s, and the backlog was gone 5 s later. No call failed on the other 63, and every byte was right.
`fsck` found a clean volume after all runs.

## Memory

Resident sizes, from single runs. The last two rows are from one of two nodes with `cache_size=256M`, at commit `4ba3156`.

| State | Size |
|---|---|
| Idle, among 8 or 256 nodes | 9-15 MiB for the daemon and 7 MiB for its supervisor. Without what they share with other nodes, 2-8 MiB together |
| After creating 400,000 empty files | 223 MiB, of which 204 MiB count as cached metadata |
| After then writing and reading 1 GiB, listing the files and reading again | 354 MiB, with 127 MiB of data and 121 MiB of metadata |

Data and metadata [share `cache_size`](../docs/design/architecture.md#caches). The last row is the worst case that we found: evicted
metadata leaves gaps in the heap that data buffers do not fit ([journal](cache-budget.md)).
