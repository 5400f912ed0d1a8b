# Capacity against 1.2.1

## Release measurement: `03c4ff3`

[Benchmarks](../docs/benchmarks.md#main-job) has the method and the results. **The ratio of 1.65 comes from a flawed search.** To save time, it began at 10,000 files/s after a warm-up of 5 s.
Release 1.2.1 failed both attempts at that rate in every run, with a p99 of 32 to 101 ms, and later passed 9,688/s with 18 to 20 ms in two runs. So its cold start ended the search, not its capacity.
A comparison needs a warm-up of 25 s, as in the first series.

| Run | Wait for the host's CPUs, s | Final trials of 30 s: files/s (scratch p99, ms) | Daemons' user and system time per file in the last, us |
|---|---:|---|---|
| 1.2.1 | 89 | 9,375 (25.3), 7,969 (19.7) | 603, 1,089 |
| `03c4ff3` | 356 | 14,375 (23.0) | 437, 663 |
| 1.2.1 | 27 | 9,688 (18.2) | 592, 990 |
| `03c4ff3` | 84 | 19,375 (36.4), 16,469 (19.5) | 363, 587 |
| 1.2.1 | 23 | 9,688 (19.5) | 567, 992 |
| `03c4ff3` | 41 | 18,750 (49.2), 15,938 (20.0) | 340, 619 |

- The waits cover all measurements of a run. That of 356 s probably explains the highest latencies of 1.3.0 at 17,000 and 21,000/s.
- The long trial lasted 291 s, which was the remaining time on the machine. Its cumulative p99 was 32 ms after 20 s, and 24 ms after 60 s.
- The profiles are of `558103d`, from a saturated machine on which the second training job had a p99 of 6.9 s. They were not compared with profiles from an idle one.

## Against 1.2.0 and the baseline: `33edbb9`

[Benchmarks](../docs/benchmarks.md#earlier-versions-and-the-demo) has the method. The median is 5.9 times that of the baseline, and equals that of 1.2.0 within the noise. No run had an error, and each fsck was clean.

| Version | Final trials of 10 s in each run: files/s (scratch p99, ms) | p99 of the first 5 s, ms |
|---|---|---|
| `33edbb9` | 19,375 (34), 16,469 (24); 14,375 (18); 19,375 (114), 16,469 (36), 13,999 (20) | 86; 110; 98 at 10,000/s |
| 1.2.0 | 19,375 (28), 16,469 (45), 13,999 (15); 19,375 (56), 16,469 (29), 13,999 (12); 19,375 (19) | 705; 541; 340 at 10,000/s |
| `d46d2a8` | 2,422 (26), 2,059 (22); 2,422 (24); 3,125 (24) | 123; 199; 145 at 2,500/s |

- Two runs of `33edbb9` had a p99 of 19.7 and 20.7 ms at 19,375/s for 3 s, like `7a734d0` [in trials of 2 s](capacity-attribution.md#variants). So the later features show no loss.
- Those runs, and two of 1.2.0, failed the same rate for 10 s right afterward. This was not traced. The deletion of frames begins at about that time.
- The baseline has a p99 of 22 to 26 ms already at 1,250/s, so small differences move its capacity far. [Another machine](benchmarks-1.1.md#scratch-capacity) gave it 5,313/s.
- At 16,469/s, a file took 380 us of user and 602 us of system time in the daemons, 15.0 FUSE requests, 5.3 peer messages and 4.1 disk commands.

## Second series: `2896900`

**The target of 1.5 times is missed.** The median capacity is 14,375 files/s, 1.18 times that of 1.2.1, and the ranges overlap. This series shows no gain of capacity over the first.
The p99 of a new cluster has fallen from 254-451 ms to 13-21 ms over its first 10 s. The p99 at 5,000/s still misses 6 ms.

Each search had a new cluster of 64 nodes on 32 cores (AMD EPYC, Linux 6.18), the image in `/dev/shm`, and the load generator of 1.2.1:
`bench farm --rate 5000 --warm-up 10s --find-capacity --trial-duration 3s --duration 12s`. So the last trial took 12 s instead of 300 s. `2896900` had new profiles from `make profile`.
No run had an error or wrong data, and each fsck was clean. No trial missed another criterion than a p99.

| Run | Wait for the host's CPUs, s | Capacity, files/s | p99 at 5,000/s, ms | In the first 10 s | At 20,000/s | Daemons' user and system time per file at the capacity, us |
|---|---:|---:|---:|---:|---|---|
| 1.2.1 | 16 | 8,235 | 17.2 | 307 | | 623, 1,103 |
| `2896900` | 35 | 13,125 | 9.9 | 20.7 | 74; 145 | 423, 721 |
| 1.2.1 | 4 | 13,750 | 12.4 | 254 | 352; 195 | 433, 762 |
| `2896900` | 7 | 14,375 | 8.3 | 12.7 | 35; 96 | 369, 659 |
| 1.2.1 | 5 | 12,188 | 12.7 | 451 | 356; 463 | 546, 820 |
| `2896900` | 7 | 15,938 | 9.0 | 17.9 | 28; 43 | 377, 614 |

- The first and the last run failed their first final trial, at 9,688 and 18,750/s, which lowered them by 15%.
- Trials of 3 s are noisy. The fourth run failed 15,000/s with 26.4 and 26.9 ms, and then had 14 ms at 14,375/s.
- On other such machines, `7a734d0` had [a median p99 of 21 ms at 19,000/s](capacity-attribution.md#variants) under its own load generator. Release 1.2.1 is also 15% below its first series here,
  so this machine was probably slower. A loss from the later features was not excluded.

### With quotas and snapshots

A second search followed each one of `2896900`, on another new cluster; the waits in the table cover both. It had a quota on each of the 200 job directories, and 24 snapshots.
It reached 14,625, 14,625 and 17,250 files/s. That shows no cost, but does not resolve the target of 95%: it began with `--rate 12000 --warm-up 25s`, so it tried other rates with warmer caches.

The 200 `quota set` commands, 12 at a time, took 43 to 44 s beside the setup and the warm-up. The 24 snapshots then took about 1 s together.
**The trials that overlapped those commands had a p99 of 348 to 614 ms at 12,000/s,** and the next ones 16 to 20 ms. We did not separate the quotas from the snapshots as the cause.

## First series: `86794ef`

`86794ef` has the [deferred commit](name-path.md), [fewer wakeups](fewer-wakeups.md), [less CPU time](cpu-time-1.3.md), new profiles, encryption and quota accounting.
Its median capacity is 16,875 files/s, 1.17 times that of 1.2.1. The ranges overlap, and the target is 1.5 times.

Each run had a new cluster of 64 nodes on 32 cores (EPYC family 25, Linux 6.18), and the load generator of 1.2.1:
`bench farm --rate 5000 --warm-up 25s --find-capacity --trial-duration 8s --duration 20s`. So the last trial took 20 s instead of 300 s.
No run had an error, and each fsck was clean.

| Run | Steal, % | Capacity, files/s | p99 at 5,000/s, ms | In the first 5 s | Daemons' user and system time per file at the capacity, us |
|---|---:|---:|---:|---:|---|
| 1.2.1 | 0.9 | 11,563 | 14.0 | 573 | 487, 860 |
| `86794ef` | 4.0 | 9,688 | 10.0 | 246 | 463, 795 |
| 1.2.1 | 0.3 | 14,375 | 10.5 | 512 | 425, 723 |
| `86794ef` | 0.1 | 17,500 | 8.4 | 252 | 331, 547 |
| 1.2.1 | 0.1 | 14,375 | 10.0 | 414 | 420, 723 |
| `86794ef` | 0.2 | 16,875 | 8.8 | 328 | 341, 562 |

The steal probably explains the second run. Part of the gain, `SCHED_BATCH`, needs many daemons on one machine.
At 20,000/s, the last two runs of `86794ef` had a p99 of 34 to 446 ms, against 590 to 999 ms.

The job is limited by CPU time, and no floor met 25 ms at 24,000/s. The next candidates are a claim of the name on the disk, which had the best floor, and
the 26 sends of a file that a second node opens.
