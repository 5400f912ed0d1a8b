# Measurements of release 1.1

These figures were taken on releases 1.1.0 and 1.1.1, or on the commit that a section names, and were not repeated for 1.2.
[Benchmarks](../docs/benchmarks.md) has the current ones.

## Stalls

All figures are from real mounts on one virtual machine, with the stand-in (0.5 ms disk latency, 0.2 ms
network round trip, image on tmpfs).

[`scripts/measure-node-loss.sh`](../docs/development/bench.md#standard-cases) has 64 nodes and 2.0 to 2.6 million cached
lock resources. Each figure is the slowest operation on a surviving node with commit `b17ba6b`: first in one
run on 32 cores, then, in parentheses, the range of three runs on 8 cores.

| Loss | Private files (target 1 s) | Files that the lost node had locked | Their target |
|---|---|---|---|
| One node killed | 0.03 s (0.11-0.26) | 3.3 s (3.4-3.6) | 4 s |
| The coordinator killed | 0.06 s (0.16-0.20) | 3.3 s (3.1-3.6) | 4 s |
| One node paused | 0.51 s (0.30-0.47) | 5.7 s (5.8-6.0) | 7 s |
| One node isolated from its peers | 0.52 s (0.34-0.41) | 18.7 s (18.7-19.2) | 20 s |
| 8 nodes killed at once | 0.08 s (0.25-0.41) | 3.5 s (3.76-3.97) | 4 s |

The survivors completed these operations per 100 ms when the 8 nodes were killed on 32 cores:

| Start of the interval, s | -1.0 to 0 | 0.1 | 0.2 | 0.3 | 0.4 | 0.5 | 0.6 to 3.4 | 3.5 | 3.6 | 3.7 to 4.9 |
|---|---|---|---|---|---|---|---|---|---|---|
| Private files | 435-464 | 351 | 370 | 476 | 456 | 463 | 405-477 | 234 | 408 | 449-467 |
| Shared files | 308-354 | 111 | 107 | 97 | 38 | 10 | 0 | 1 | 281 | 338-358 |

After a loss of several nodes at once, the longer stall also applies to some locks that they did not
hold: to part of the names in shared directories that they used in the last minute, and to some writes
to inodes next to those that they read. In 0.7% of such losses of 8 it applies to an eighth of all locks
([mirrors](../docs/design/lock-manager.md#when-shards-wait-for-replay)). The return of a node stalls the others for
0.03 s (up to 0.31).

The next figures are single runs on 32 shared cores, from `rollfs bench node-loss --lock-resources 20000` under faults from
[`rollfs cluster`](../docs/development/local-cluster.md#node-actions). No call failed on a surviving node.

| Nodes | Fault | Private files | Shared files |
|---|---|---|---|
| 16 | The whole disk paused for 20 s; nobody is evicted | 20.0 s | 20.0 s |
| 8 | One node killed 1 s after each restart | 0.03 s | 5.9 s |
| 8 | One node paused or isolated for 2 s of every 3 s; it is not evicted | 0.43 s | 2.4 s |
| 8 | One node isolated for 10 s of every 10.3 s; it is evicted in the third round (8 idle cores) | 0.35 s | 11.3 s |
| 2 | Either node killed | 0.38 s | 3.5 s |
| 2 | The coordinator paused | 5.0 s | 5.3 s |
| 2 | The other node paused | 0.33 s | 5.5 s |
| 2 | Either node without its disk | 0.07 s | 15.3 s |

| Orphans of 1 MiB each, 8 nodes | `statvfs` shows the space after |
|---|---|
| 500, whose only holder is killed | 3.7 s |
| 500, whose only holder is paused | 5.9 s |
| 400, whose unlinker is killed, and then their adopter and last holder | 3.6 s from the second kill |
| 100 more of those, which a survivor still has open | Not in 65 s; 0.04 s after their close |

## Pause of a live upgrade

The targets are 250 ms on the upgraded node and 50 ms on the others. The tables have the longest call
from the command until 0.3 s after it, as median and maximum over the upgrades, in ms. A *probe* creates,
unlinks, writes and closes a file in a shared directory; *farm* is any single call of `bench farm`. The
control is the same figure for windows without an upgrade. Each row is one run (AMD EPYC, Linux 7.3,
default priorities), with the steps of the [rolling upgrade run](../docs/development/bench.md#rolling-upgrade-run) on 64 nodes.

| Load | Binaries | Upgrades | Call | That node | Other nodes | Control, other nodes |
|---|---|---|---|---|---|---|
| Full main job, 32 cores | 1.0.1 to 1.1.1 | 64 | Probe | 84, **3,680** | 31, **3,810** | 13, 29 |
| | 1.1.1 to 1.1.1 | 16 | Probe | 118, 180 | **54, 163** | 62, 83 |
| | | | Farm | 157, **354** | **115, 283** | 178, 181 |
| | 1.1.1 to 1.0.1 | 55 | Probe | 87, 220 | 35, **125** | 54, 71 |
| | | | Farm | 125, **273** | **125, 386** | 215, 234 |
| `SCALE=0.08 RATE=700`, 8 cores | 1.1.0 to 1.1.1 | 64 | Probe | 28, 137 | 18, **51** | 13, 27 |
| | | | Farm | 30, 154 | 26, **990** | 14, 44 |
| | 1.1.1 to 1.1.0 | 64 | Probe | 64, 97 | 19, 50 | 13, 28 |
| | | | Farm | 51, 128 | 24, **136** | 17, 790 |

**Both targets are missed under the full main job**, where the other nodes can exceed 50 ms without any
upgrade. Nodes before 1.1.1 queue for the times lock of a busy directory during their pause, so 6 of the
first 14 upgrades from 1.0.1 exceeded 250 ms, and none of the other 50. Apart from the first upgrade, the
maxima of that row are 359 and 105 ms.

Before the pause, the daemon shrinks its state to the files in use and about 1,000 others. With 100,000
cached inodes that takes 2.5 s. It needs Linux 6.18; on an older kernel, run
`echo 2 >/proc/sys/vm/drop_caches` first. The pause still grows with the open files, the dirty pages of shared
mappings, and the locks that the node masters or backs up for others.

| Lock master with 100,000 cached inodes | Upgrades | `pause_us`, in ms | Longest call, that node | Other nodes |
|---|---|---|---|---|
| 1.1.0 to 1.1.0 | 1 | 206 | 218 | **154** |
| 1.1.1 to 1.1.1 | 3 | 29 to 41 | 150 | 41 |

These runs had 16 nodes on 8 cores under `rollfs bench farm --scale 0.1 --rate 2000`:

```sh
scripts/measure-upgrade-pause.py --binary BINARY --mounts UPGRADED,B,C,D --inodes 100000
```

## Other filesystems on 16 cores

The lead on shared scratch depends on the host's cores. With each cluster confined to 16 of the 32, it
misses its target:

| Workload | rollfs | The better peer | Ratio | Target |
|---|---|---|---|---|
| Shared scratch, guests | 528 (429-587) | GFS2: 82 (72-97) | 6.4x | 10x, **missed** |
| Publish, guests | 59 (54-67) | OCFS2: 21 (15-22) | 2.8x | 2x, met |
| Ping-pong, guests | 87 (75-98) | GFS2: 73 (66-78) | 1.2x | 2x, **missed** |
| Shared scratch, native | 28,820 (28,127-31,123) | GlusterFS: 4,004 (2,987-4,332) | 7.2x | 10x, **missed** |

The [journal](peers.md) has the causes of the misses.

## Applications on other filesystems

[`scripts/measure-applications.sh`](../docs/development/bench.md#applications) runs on one node of the same clusters. Each cell is
the median of three runs in seconds, then their range. Python 3.11 has a library of only the 300 files
that the imports need.

In the guests, the source tree has 94 files, and the imports run on the node that copied the library:

| Step | rollfs | `writeback` | OCFS2 | GFS2 | ext4, one guest |
|---|---|---|---|---|---|
| `tar -x` | 1.8 (1.6-2.2) | 1.2 (1.2-1.7) | 17.7 (17.5-20.5) | 1.5 (1.3-1.8) | 0.22 (0.20-0.23) |
| `git checkout` | 1.9 (1.7-2.6) | 1.4 (1.2-2.1) | 10.8 (8.6-15.0) | 1.6 (1.2-1.8) | 0.36 (0.24-0.42) |
| `rm -rf` | 0.48 (0.35-0.51) | 0.41 (0.31-0.42) | 0.25 (0.20-0.29) | 0.14 (0.12-0.16) | 0.14 (0.12-0.14) |
| Python import, first | 6.0 (4.5-6.0) | 5.6 (4.2-5.7) | 1.8 (1.8-1.9) | 2.6 (2.3-2.7) | 2.2 (2.1-2.7) |
| Python import, again | 3.9 (3.8-7.6) | 5.5 (4.0-5.6) | 1.7 (1.6-1.8) | 2.9 (2.1-3.0) | 2.0 (1.9-2.6) |

On the native mounts, it has 763 files and 5 MB, and the imports run on a second mount:

| Step | rollfs | `writeback` | MooseFS | GlusterFS | Local ext4 |
|---|---|---|---|---|---|
| `tar -x` | 1.2 (1.2-1.3) | 0.65 (0.48-0.82) | 3.2 (3.1-4.3) | 4.9 (3.8-5.2) | 0.04 (0.04-0.04) |
| `git checkout` | 1.0 (0.97-1.2) | 0.68 (0.55-0.73) | 3.2 (2.9-3.5) | 4.2 (2.8-5.0) | 0.07 (0.06-0.07) |
| `rm -rf` | 0.19 (0.18-0.25) | 0.19 (0.15-0.21) | 0.50 (0.15-0.54) | 0.74 (0.60-1.1) | 0.03 (0.03-0.03) |
| Python import, first | 0.60 (0.49-0.64) | 0.64 (0.56-0.65) | 0.67 (0.52-0.76) | 0.76 (0.51-0.82) | 0.13 (0.12-0.20) |
| Python import, again | 0.31 (0.25-0.39) | 0.30 (0.29-0.36) | 0.49 (0.31-0.50) | 0.48 (0.39-0.62) | 0.15 (0.10-0.20) |

## Applications

Times are single runs on a shared 32-core AMD EPYC virtual machine with Linux 7.3, at a load average
of about 11. "Local" is ext4 with its page cache. rollfs has 4 nodes, 0.5 ms of disk latency and a
0.2 ms round trip, with the image on tmpfs. Each `write` and `rename` on rollfs is durable when it
returns, and on ext4 it is not.

The render takes
7 s locally, and 11 s on the cluster, which finishes with three workers.

Each row was written on one node and checked on another. All checks passed.

| Program | Load | Local write / check | rollfs write / check |
|---|---|---|---|
| `fio --verify=crc32c`, then `--verify_only` | Sequential, 1 MiB, 4 × 256 MiB | 1.0 / 1.5 s | 2.2 / 1.3 s |
| | Random, 4 KiB, 4 × 16 MiB | 0.4 / 0.8 s | 3.8 / 3.6 s |
| | Random, unaligned, 1 to 200 kB, 2 × 64 MiB | 0.4 / 0.5 s | 1.3 / 1.2 s |
| | `libaio` with `O_DIRECT`, 64 KiB, depth 16, 128 MiB | 0.5 / 0.4 s | 2.5 / 2.3 s |
| | `io_uring`, 64 KiB, depth 16, 128 MiB | 0.4 / 0.4 s | 2.3 / 2.2 s |
| | `mmap`, random, 4 KiB, 2 × 64 MiB | 2.4 / 2.1 s | 30 / 15 s |
| `git clone`, then `git fsck --full` and `git status` | This repository | 0.4 / 0.1 s | 1.8 / 2.3 s |
| `cmake` and `ninja -j4 base_test`, then that test | In the clone | 9.4 / 0.0 s | 10.6 / 0.0 s |
| `rsync -aHAXS`, then the same with `-nci` | 3,655 entries, with hard links, extended attributes, ACLs and a sparse file | 2.7 / 4.4 s | 12.7 / 10.7 s |

| Program | Load | Result |
|---|---|---|
| `dbench -x -t 30 2` | On 4 mounts at once, each in its own directory | No error. 119 MB/s in total, against 931 MB/s locally. The slowest call took 7 ms, against 109 ms |
| `stress-ng --verify` | 3 s per stressor, on 2 mounts at once in one directory | No failure. `fiemap` is skipped, because FUSE lacks it |

The stressors were `access`, `chdir`, `chmod`, `chown`, `copy-file`, `dentry`, `dir`, `dirdeep`,
`dirmany`, `dnotify`, `fallocate`, `fcntl`, `file-ioctl`, `filename`, `flock`, `fpunch`, `fsize`, `hdd`,
`inode-flags`, `inotify`, `lease`, `locka`, `lockf`, `lockofd`, `mknod`, `open`, `rename`, `sync-file`,
`touch`, `utime` and `xattr`. `chattr`, `fanotify`, `io`, `iomix`, `link` and `symlink` ran on
[Linux 6.1](../docs/applications.md#linux-61), each node in its own directory. `chattr` and `inode-flags` change nothing,
because rollfs has no inode flags.

### Two million files on a full volume

Three nodes on a 33 GiB volume, without added latency. `tests/mount/space_reclaim_test.cpp` runs the
same sequence with about 7,500 files, and also kills the deleting node.

| Step | Time | Result |
|---|---|---|
| All nodes create 10-byte files, 16 threads each | 161 s | `ENOSPC` after 2,109,969 files, with no inode left |
| `dd` fills the remaining blocks | 41 s | `ENOSPC` with 284 KiB left |
| Node 1 deletes, and is stopped halfway | 262 s | 1,022,410 files deleted; the stop takes 3 s |
| Node 2 deletes the rest | 239 s | `df` shows 0 bytes in use at once, with two nodes still mounted. 270 inodes were still counted 9 s later, and were free after the unmount |

### Linux 6.1

Two QEMU guests ran Debian's 6.1.0-61 kernel (6.1.197), with the disk stand-in in one of them.

| Where | Check | Result |
|---|---|---|
| Between the guests | Alternating overwrites through open descriptors, scratch files, publication by rename, reclaim of unlinked files, `flock`, ACLs, execution of a replaced program, private mappings | No error and no stale read |
| Within a guest | `fuse_test` | 67 pass |
| Within a guest | `mount_test`: coherence, namespace, orphans, file operations, file locks, permissions, sparse and temporary files, extended attributes, ACLs | 62 pass |

17 tests of `MAP_SHARED` are skipped there, because it [needs Linux 6.6](../docs/semantics.md#shared-mappings).

## Lock manager

`LockBenchmark*` in `dlm_test`measures CPU time in the simulator, without a network. The figures are from one
core of a heavily loaded AMD EPYC virtual machine, built with `-O2`; ranges cover three runs.

| Measurement | Result |
|---|---|
| One death among 64 nodes with 2 million resources: rebuild | 9-13 ms per node; 3,969 reports, 454 kB in total |
| The same: freeing the dead node's locks after its recovery | 9-16 ms per node, in steps of about 2,000 resources |
| 1,000 nodes join in batches of 20, with 64 masters | 6,640 reports; 1.4-1.9 s for all nodes together |
| `acquire` and guard release, cycling over 100 cached locks | 58-129 ns |
| The same over 250,000 cached locks | 620-880 ns, dominated by CPU cache misses |
| Memory | 216 B per cached lock, 228 B per mastered resource, 77 kB per idle node |
| Memory of a backup, for three replicas | 2 MB with 31,250 locks in each, 11 MB with 250,000 |

The two sizes of a cached lock and an idle node are those of 1.2.

## File locks

The figures are single runs on `rollfs cluster up --nodes 4` (0.2 ms network round trip, 0.5 ms disk
latency), on a 32-core virtual machine with a load average above 100.

| Measurement | 1 node | 2 nodes | 4 nodes |
|---|---|---|---|
| ctdb's `ping_pong FILE NODES+1`, locks/s per node | 37,000 | 1,000 | 270 |
| `ping_pong -rw FILE NODES+1`, locks/s per node | 800 | 110 | 81 |
| Its data increment, which must equal the node count | 1 | 2 | 4 |
| Rollback-journal SQLite, write transactions/s in total | | | 21 |

## Disk stand-in

These are three runs of 2 s over loopback on a 32-core AMD EPYC virtual machine. Other work
overloaded the machine during the slow runs (load average 155 to 230), which explains the range.

| Workload | Image | Slowest run | Median | Fastest run |
|---|---|---|---|---|
| 4 KiB writes | tmpfs | 97,000/s | 179,000/s | 695,000/s |
| 4 KiB reads | tmpfs | 193,000/s | 297,000/s | 1,063,000/s |
| 4 KiB writes, `--latency 500us` | tmpfs | 58,000/s | 100,000/s | 319,000/s |
| 4 KiB writes | ext4 | 13,000/s | 29,000/s | 30,000/s |
| 1 MiB writes | tmpfs | 1.3 GB/s | 2.4 GB/s | 10.8 GB/s |
| 1 MiB reads | tmpfs | 1.6 GB/s | 2.8 GB/s | 10.9 GB/s |
| Heartbeat write during the 1 MiB writes, p99 | tmpfs | 94 ms | 87 ms | 3.7 ms |

The injected latency is a lower bound, to which the round trip and the wakeup of idle threads are
added. With `--latency 500us`, a single client (`--threads 1 --clients-per-thread 1 --queue-depth 1`)
measures a median of 586 to 684 us.

## Monitoring commands

The counters add 29 ns to a request: one clock read and their update, timed in a loop of 20 million. A
command takes this CPU time from the event loop of a node that has 121,000 locks and 10,000 open orphans.
The figures are the range of three runs, from `/proc/PID/task/PID/schedstat`, on a shared AMD EPYC machine.

| `metrics` | `locks --blocked`, nothing blocked | `locks`, in 10 separate queries | `orphans` |
|---|---|---|---|
| 0.6 to 1.0 ms | 1.7 to 1.9 ms | 112 to 136 ms | 32 to 45 ms |
