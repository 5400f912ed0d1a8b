# Fewer messages and commits in the main job

## Problem

Each message and disk command wakes a process, and 64 nodes saturate 32 cores. A new cluster also had a scratch p99 of about 300 ms in two of three runs.

## Result

**All targets are missed:** 22,000 files/s, and at 5,000/s a p99 of 6 ms, and of 25 ms in the first 5 s.
These are single runs of `scripts/measure-farm.sh` on 64 nodes and 32 idle cores, built with `PROFILE=none`.
Each trial took 8 s, after a warm-up of 5 s at 5,000/s and otherwise 15 s. Each cell has the figure without shared commits, and then with them.

| Files/s | 5,000 | 13,000 | 15,000 |
|---|---|---|---|
| p99 of the first 5 s, ms | 516; 389 | 1,786; 1,622 | 2,392; 2,884 |
| Median of the trial, ms | 5.3; 4.2 | 6.8; 7.2 | 9.0; 10.0 |
| p99 of the trial, ms | 23.6; 12.8 | 39; 24 | 78; 115 |
| Durable writes per file | 5.9; 6.0 | 4.8; 4.0 | 4.7; 3.5 |
| CPU time of the whole run, s | | 829; 812 | 864; 843 |

At 5,000/s the writes show no shared commit, so that difference is noise: its first run was also the machine's first.

The other figures below are from 12 cores of a busy machine.

## Cold start

We had suspected the splits of the scratch directories. The report by kind of call showed the asset directories instead: their few writers had split them into
thousands of buckets, and each node's first listing locked and read all of those. A directory that only grows now keeps 4 names per bucket, the first split stops at
64 buckets, and waiting readers start no split.

| 64 nodes, `--scale 0.06`, 1,900/s, first 6 s, one run each | Before | After |
|---|---:|---:|
| Median of a listing, ms | 262 | 14 |
| Peer messages per scratch file | 45.8 | 19.9 |
| Disk reads per scratch file | 14.6 | 2.4 |
| Scratch p99, ms | 26 | 19 |

The second build also has an hour of other work. What the later splits cost many nodes that publish into one directory was not measured on real mounts.

Without any first split, and with no split for a queue at a bucket of under 4 names, 48 simulated publishers took 442 ms for a new directory, against a limit of 288 ms.

At full scale, seconds 5 to 13 still have 27,000 bucket lock messages and 16,000 disk reads per second, against 7,000 and 8,000 from second 15 on. We take the remaining
tail for saturated CPUs while 64 caches fill; it was not profiled. These were not built:

- A listing ends the sharing of an idle directory at once, instead of after 60 s. It then needs no bucket lock.
- One command reads adjacent buckets.
- Fewer mirror updates for new [bounds](lock-bounds.md). They were a quarter of the remaining messages in the small run.

## Deferred releases

The release of a name lock travels with the next message to its master, or replaces the probe after 800 ms. A callback sends it at once, which costs the
next user of the same name one more round trip. With 24 nodes at 7,000/s and `--scale 0`, the loop iterations per file fell from 14.3 and 14.0 to 13.5 and 13.4.
The change of the CPU time was within the noise.

## Shared commits

A commit for which no other call probably waits is delayed until the next one, for at most 2 ms. A fixed delay would slow a single thread, so it applies
only while two fifths of the recent commits have overlapped another. The second caller ends the wait, or two threads would both wait for the timeout.

| 24 nodes, 8,000/s, `--scale 0`, three alternating runs | Without | With |
|---|---|---|
| Durable writes per file | 3.95, 3.94, 3.94 | 2.75, 2.75, 2.76 |
| CPU time of the daemons per file, us | 638, 661, 658 | 636, 665, 641 |
| Median, ms | 3.6, 4.2, 4.0 | 5.1, 5.1, 5.1 |
| p99, ms | 14, 22, 21 | 24, 22, 22 |

So it relieves the disk and adds about 1 ms to the median. **No gain of capacity was shown.**

## Files that a second node opens

The target was half of their 29 sends. By counting, three are gone: two deferred releases, and the callback for the inode lock, which a reader now gives up with its
last reference. No round trip of a call is saved. One master for the open lock and the inode lock would save three more, but a finalize would then have to move held locks between shards.
