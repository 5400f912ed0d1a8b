# Shortening the pause of a live upgrade

## Problem

Under the full main job on 64 nodes, upgrades from 1.0.1 paused for a median of 154 ms, and for 38 ms when
everything ran at nice -10 ([runs](rolling-upgrade.md#runs)). The guesses were the priority of the successor
and the size of the state. The first was wrong: the successor inherits the nice value and the autogroup.

Temporary log lines gave this timeline of 16 upgrades under that job, on 32 cores:

| Step | ms | Cause |
|---|---|---|
| Drain | 0 to 8 | |
| Suspend | 0.4 to 550, and 53 attempts timed out | The queue of the times lock of the shared scratch directory |
| Save, transfer, restore | 12 to 55 | 5,000 to 8,000 inodes, 15,000 to 28,000 locks |
| Connect to 63 peers, first disk read | 15 to 49 | The disk's login shares the event loop with 63 handshakes |
| Replay | 22 to 50 | It reads and scans all 4 MiB of the log, in fresh memory |
| Open the log, load the slot table | 4 to 19 | Four round trips |

## The convoy

A publisher skips the times lock if another node has published a later time. It compared that with its
node's newest change, which in a scratch directory is always newer. Those that queued then wrote a time as
old as the queue, so the queue sustained itself. It is near saturation, which would explain why a faster
stand-in, at nice -10 without autogroups, made such a difference; that run was not repeated.

A publisher now needs only the time of the change that scheduled it, and writes its newest one. Nodes of
1.0.1 still queue. In a rolling upgrade from it, their suspension took 65 to 270 ms on 15 of the first 16
nodes, with up to 23 attempts, and at most 45 ms on the other 48. No change to the new binary reaches that
step. For the way back, the preparation now finishes the publications, and stays in the queue to do so.

## Changes

The times are those of the change's own step, in 12 upgrades each, on 64 nodes and 8 cores at `--scale 0.08
--rate 700`. Old and new ran one after the other in one cluster, not alternately.

| Change | Before, ms | After, ms |
|---|---|---|
| Authenticate the peer connections before the pause; log in on both disk lanes at once | 9 to 27 | 4 to 10 |
| Read 64 KiB from the tail of the log, and the rest only if the entries continue | 17 to 68 | 1.5 to 7 |
| Fault in 8 MiB more (now at least 16 MiB): the restore | 2 to 22 | 1.3 to 2.6 |
| Under the full job: forget idle inodes, release idle locks, drop retained values. Save and restore, before with 1.0.1 saving | 11 to 33 | 5 to 11 |
| Release locks after the replay instead of after loading the slot table | | Four round trips earlier; not measured apart |
| The first attempts time out after 75 ms instead of 150 ms | | Not measured apart |
| Announce 60,000 more locks, so that an older successor faults in the memory for its log | | Not measured apart; its replay still takes 30 to 70 ms under the full job |

The short read gives up one check: a committed entry whose first sector is damaged within milliseconds of
its write is noticed only if a later entry lies in the window.

[The manual](../docs/handover.md#pause) has the results.

## Not chosen

These were compared on paper.

| Option | Why not |
|---|---|
| Move the shards away first | The state that remains is restored in 2 to 3 ms, which two view changes cannot beat. The locks that the node holds would block the others anyway |
| Pass the peer sockets, or the pending directory times | It needs another handover format |
| Invalidate names to make the kernel forget inodes | It works on every kernel, but detaches a mount on the file and marks an `O_PATH` descriptor as deleted. `FUSE_NOTIFY_PRUNE` drops only what is unused |
| Publish a time 200 ms ahead before the pause | Other nodes would skip their publications, and a reader could miss those changes |

## Measuring

- The probe asks the paused master once in 64 cycles, about 20 times a second over all nodes, so it misses
  most short pauses. The farm now reports its longest call per 100 ms and mount.
- The earlier baseline was 0.5 s, against windows of up to 2 s with an upgrade. The control now has equal lengths.
- The control varies more than the upgrade adds. Under the full job, the probe's median on the other nodes was 13 ms in
  one run and 62 ms in the next, 15 minutes later and with other changes of 1.1.1. The cause was not found.
- Single calls of frames take up to 1 s, with and without an upgrade. They were not analysed.
- One request on a 1.0.1 node took 3.7 s, 15 s after the probes had started, presumably while their directory
  split. The run now waits until the probes have been steady for 20 s.

## A forced unmount returned stale attributes

The remount run on 8 nodes failed its history check with 7 stale sizes, on both releases. `cluster node stop`
aborts the connection of a busy mount. The kernel then accepts no invalidation but still answers `fstat`
from its cache, and the node released its locks at once. It now keeps them until the last timeout has
ended, unless the superblock is gone, which `/sys/class/bdi` shows.

The first test passed without the fix: it wrote after the node had left, and leaving happened to take
1.4 s. The run now stops the old release with `SIGTERM`, and still forces the unmount of the new one.
