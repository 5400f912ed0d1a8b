# Scratch capacity

## Problem

At 5,000 scratch files/s the main job took 16 to 23 of 32 cores, against a target of 40,000/s.

## Method

Unless stated otherwise, figures are from a quarter of the main job: 16 nodes on a virtual machine with
8 cores (AMD EPYC family 26, Linux 7.3), default latencies, `--scale 0`. Rates times 4 estimate the
full machine, but [overstate it](#on-64-nodes). A temporary patch of the load generator raised the rate over the first 4 s and left the
first 6 s out of the latencies, because new directories first have to become shared.

The host was shared. The same binary at 5,500/s took 3.9 cores in one run and 5.1 in another, so CPU
times within 20% of each other prove nothing. Counts of requests and context switches repeat to a few
percent, and are given where they exist.

## Result

Both targets are missed on this machine. With `--scale 0.25`, in alternating runs:

| | 0.1.0 | After | FUSE floor |
|---|---|---|---|
| Capacity, files/s, with trials of 5 s and a last one of 20 s | 2,266; 1,626; 2,059 | 3,931; 3,875; 3,875; 4,063 | 17,850 |
| p99 at 1,250/s for 50 s, ms | 18.2; 21.3; 21.0 | 12.9; 13.2; 12.9 | |
| Median of the files that a second node opens, ms | 15.1; 16.6; 16.4 | 10.6; 10.9; 10.0 | |
| Context switches/s at that rate | 87,000 | 64,000 | |

The capacity is 22% of the floor. The last capacity and the
other rows of "After" include the inode lock value and write forwarding, which are separate changes.

Three more searches ended at 485, 485 (both 0.1.0) and 1,938/s (after), because the cold start failed
their first rate twice and so became the upper bound. The search repeats a failed short trial for this
reason, but trials of 5 s are still too short. Start it well below the expected capacity.

## On 64 nodes

Commit `47019f4` reaches a median of 10,000 files/s (range 7,750-12,000), 1.5 times the baseline's
6,750 (1,938-6,750). **The final trial took 30 s instead of 5 minutes**, so the rate that holds for 5
minutes may be lower.

Six runs alternated on an otherwise idle 32-core virtual machine: AMD EPYC (family 25), 125 GiB,
Linux 6.18.44. Each version ran its own cluster, with the stand-in at nice -10. The load generator of
`47019f4` served both:

```
rollfs cluster up /dev/shm/farm --nodes 64 --size 200T -o cache_size=256M
renice -n -10 -g "$(cut -d ' ' -f 1 /dev/shm/farm/run/disk.pid)"
rollfs bench farm --mounts "$(seq -s, -f /dev/shm/farm/mnt/%g 0 63)" \
  --find-capacity --rate 2000 --trial-duration 10s --duration 30s --json
rollfs cluster down /dev/shm/farm
rollfs cluster fsck /dev/shm/farm
```

The last three columns are from the final trial:

| Run | Version | Capacity, files/s | Scratch p99, ms | Background p99, ms | CPU busy |
|---:|---|---:|---:|---:|---:|
| A1 | Baseline | 1,938 | 19.2 | 7.0 | 47% |
| B1 | `47019f4` | 10,000 | 22.8 | 14.6 | 71% |
| A2 | Baseline | 6,750 | 24.6 | 11.0 | 70% |
| B2 | `47019f4` | 7,750 | 20.5 | 14.1 | 63% |
| A3 | Baseline | 6,750 | 24.1 | 10.4 | 69% |
| B3 | `47019f4` | 12,000 | 24.8 | 16.1 | 76% |

- No call failed, no read returned wrong data, and `fsck` found every volume clean.
- A1 understates the baseline: its cold start failed 2,000/s twice, which bounded the search.
- The host took up to 2% of the CPU time of a trial in B2, and under 1% in all other runs.
- Part of the gain is in the test setup. `47019f4` injects the 0.2 ms round trip as one delay, and the
  baseline as one per direction, which takes more timer wakeups.

The quarter job predicted
16,000/s, but on a newer CPU and on Linux 7.3. Older kernels invalidate the parent after CREATE and UNLINK
themselves, so this machine's 6.18 probably still sent those two GETATTRs; we did not count them.

These are all trials in order, as the rate and its scratch p99 in ms. A
second p99 is the repetition of a failed trial, and the bold one is the final trial of 30 s.

| Run | Version | Trials |
|---|---|---|
| A1 | Baseline | 2,000: 178, 30.5; 1,000: 23.8; 1,500: 21.5; 1,750: 23.0; 1,875: 20.7; 1,938: 21.0, **19.2** |
| B1 | `47019f4` | 2,000: 40.4, 12.9; 4,000: 12.8; 8,000: 186, 18.2; 16,000: 2,160, 2,160; 12,000: 39.4, 32.3; 10,000: 18.7; 11,000: 30.7, 31.2; 10,500: 26.4, 28.2; 10,000: **22.8** |
| A2 | Baseline | 2,000: 68.6, 22.8; 4,000: 24.8; 8,000: 71.7, 45.6; 6,000: 26.9, 24.1; 7,000: 27.9, 26.1; 6,500: 24.3; 6,750: 25.3, 24.6, **24.6** |
| B2 | `47019f4` | 2,000: 35.3, 14.7; 4,000: 15.4; 8,000: 27.6, 30.0; 6,000: 18.4; 7,000: 24.1; 7,500: 21.2; 7,750: 20.5, **20.5** |
| A3 | Baseline | 2,000: 61.4, 21.5; 4,000: 22.5; 8,000: 36.9, 34.8; 6,000: 22.8; 7,000: 27.1, 25.6; 6,500: 23.8; 6,750: 24.8, **24.1** |
| B3 | `47019f4` | 2,000: 27.1, 12.4; 4,000: 126, 11.8; 8,000: 15.0; 16,000: 664, 393; 12,000: 23.6; 14,000: 54.8, 53.2; 13,000: 33.3, 28.4; 12,500: 26.1, 25.3; 12,000: **24.8** |

- The baseline's p99 is above 19 ms at every rate, so a few ms move its capacity far. The p99 at equal
  rates is the steadier comparison: at 2,000/s, once warm, 12.4 to 14.7 ms against 21.5 to 30.5 ms.
- At that rate the CPUs are 39 to 45% busy against 52 to 54%, including the background load.
- The first trial failed in every run, with a background p99 of 103 to 426 ms.
- In B1 and B3, one trial at a doubled rate had a scratch p99 above 100 ms with a normal background p99,
  and its repetition passed. A split of the shared directory would explain that; we did not confirm it.
- At 16,000/s, scratch files queue for 0.4 to 2 s while the CPUs are still 20 to 26% idle.
- The gain includes [the round trip that is injected in one direction](#fewer-packets-and-wakeups), which
  changes the test setup and not the product. Its share was not measured at this size.

[A later profile](capacity-profile.md) covers the whole job on 32 cores.

## Roofline

| Per scratch file | Before | After | Minimum of this design |
|---|---|---|---|
| FUSE requests, and those that the caller waits for | 11, 9 | 7, 5 | 7, 5 |
| Lock messages in `bench scratch-shared`, 8 nodes | 3.51 | 3.46 | 3 |
| The same with the 5% that a second node opens | 5.4 to 6 | the same | |
| Disk commands, mostly for those 5% | not counted | 1.2 | |
| Context switches at 1,250/s | 33.5 | 24.5 | 12 for FUSE and the arrival, 4.5 for three messages |

Time goes to wakeups, not to instructions. A profile at 4,500/s, in percent of the 8 cores:

| | Total | User | Waking another CPU | Switching | Sockets | `/dev/fuse` | Other |
|---|---|---|---|---|---|---|---|
| Daemons | 47 | 20.4 | 7.8 | 3.9 | 6.4 | 3.9 | 4.4 |
| Load generator | 14 | 2.6 | 2.9 | 2.3 | | | 5.8 |
| Stand-in | 3 | 0.9 | 0.5 | | 1.2 | | 0.6 |

That is 1.1 ms per file, or 54 us per context switch. The user time has no peak: `malloc` is first with
1.4%, and a function of two loads takes 0.5 us. We take it for the cost of cold CPU caches after each wakeup; the machine has no hardware counters to
confirm that. One
daemon alone, which stays warm, needs 55 us of user time per file instead of 360 us, and that run
takes 0.4 ms per file in all.

So on 32 such cores a single node's costs would allow 80,000 files/s, and the cluster's costs allow
29,000 without the background load and with no idle time. At the 70% load that the p99 permits, 40,000/s needs
half the wakeups, which no change of policy gives: 12 of them are the arrival and the FUSE protocol.

Two limits come before the CPU:

- **The kernel's directory lock.** It is held exclusively through LOOKUP, the lock round trip and CREATE,
  and again through UNLINK, so each node works through the shared directory serially.
- **The second node.** Its 5% of the files put the p99 at their own 80th percentile, and they pass
  through an estimated 70 wakeups in series. Their median is 12 ms at 20% load and 20 ms at 65%.

## Changes

### Fewer FUSE requests

A trace showed 11 requests, not the 9 of [the first count](fuse-protocol.md): our own invalidation of
the parent after CREATE and UNLINK caused two GETATTRs.

| Change | Requests saved | Why it is safe |
|---|---|---|
| Invalidate the parent only if a reply with its attributes may be unprocessed | 2 per scratch file | The next request of a thread proves that it has processed its previous reply |
| A timeout of 50 ms on the name and attributes of a file that is probably a scratch file | 2 per scratch file | The inode lock backs the name, since every unlink and rename takes it in EX. A second node that only reads revokes nothing |
| Attribute timeouts in LOOKUP replies | 1 per `stat`, `open` or `access`, and per expired directory | An invalidation that fails with `ENOENT` is repeated until the kernel has the inode or forgets it |
| Times of a shared directory are cached until 700 ms after their read, instead of for 350 ms | Not counted separately | The bound of 1 s is the same |

With the background load, GETATTR fell from 9,500/s at 1,250 files/s to 510/s at 3,000 files/s. The
overloaded cluster completed 5,700 files/s instead of 4,000.

The first design rejected a timeout on the new name because it would tie the *bucket* lock to an
invalidation, which the 5% would then wait for. The inode lock has no such problem.

### Names in stable directories

`bench stat --files 20000`, one thread, calls/s, one run each:

| | Before | After | ext4 |
|---|---|---|---|
| Hot `stat` | 5,360 | 393,000 | 603,000 |
| Negative lookup | 11,300 | 498,000 | 891,000 |
| Depth 8, 20,000 names | 4,580 | 24,500 | 374,000 |

Revocation is by expiry alone. An invalidation needs the kernel's directory lock, which in a hot
directory is held by a lookup that waits for the cluster lock being revoked. Only directories with 128
lookups/s qualify, so that a writer rarely pays for a cache that saved nothing. The main job gains
nothing: a node makes 312 calls/s on 20,000 names.

The first version overlooked that `rename` moves a dentry with its timeout into a directory whose lock does not back
it. Such a rename now waits for the expiry too.

### The collapse of a shared directory

With a third of the CPU idle, latency jumped to seconds. When threads queue for the kernel's directory
lock, an unlink comes more than 1 ms after its create. The pin has then expired, another node takes the
bucket, and that costs a commit, a write and a read under two directory locks, which lengthens the
queues. Disk commands rose from 1.2 to 4 per file. p99 in ms at 6,000/s, one run each:

| Buckets per member | Pin | p99 |
|---|---|---|
| 16 | 1 ms | 463 |
| 256 | 1 ms | 377, 487 |
| 64 | 1 ms | 319 |
| 256 | 4 ms | 39 |
| 64 | 1 ms after the last call in the directory, at most 5 ms (chosen) | 40 |
| 64 | 4 ms after it, at most 5 ms | 426 |
| 64 | 2 ms after it, at most 20 ms | 51 |

We expected the bucket count to matter, and it was the pin. The runs are at the edge of collapse, so
they do not rank the longer pins. The chosen one leaves an idle node's delay for the second node at
1 ms. The split to 1,024 buckets holds the index lock for 15 ms, and to 4,096 for 60 ms.

### The second node

Six idle nodes, one thread, medians of 330 files in ms, each row adding one change, two runs:

| | Open on the second node | Unlink |
|---|---|---|
| 0.1.0 | 7.72, 5.90 | 3.35, 2.32 |
| The other changes of this page | 6.29, 6.03 | 2.18, 1.98 |
| Request the inode lock together with the bucket lock | 6.14, 5.75 | 1.21, 1.13 |
| Carry a bucket of one short name in its lock value | 5.24, 5.07 | 1.21, 1.24 |

### Fewer packets and wakeups

| Change | Gain |
|---|---|
| Probe a link that is only in use after 800 ms instead of 200 ms | 64 nodes at 2,500/s: 4.46 and 4.24 cores fell to 4.08 and 3.22, and the p99 of the start delay from 12.7 and 10.2 ms to 4.7 and 3.6 ms. All nodes probe at the same tick |
| Let an acknowledgement wait up to 200 ms for a batch instead of 100 ms | 32 nodes at 4,500/s: 49,800 TCP segments/s instead of 53,200, in both runs |
| Apply the injected round trip in one direction | A cost of the test setup: one timer per round trip instead of two. Switches of the daemons at 4,500/s fell from 49,500 and 50,800/s to 48,700 and 44,800/s |
| Pool coroutine frames | Allocation fell from 2.6% of the samples to 1.7% |
| A direct-mapped cache in front of the lock table | Its lookup fell from 0.6% to 0.3% |

## What did not help

| Attempt | Result |
|---|---|
| Transparent huge pages for the heap | 3.6 and 3.1 cores against 2.9 and 3.3 |
| A scheduler slice of 100 us for the daemons and the stand-in | p99 31.7 and 29.4 ms against 31.0 and 33.3 |
| A pin of 0.5 ms after the last call | The second node's median is 17.4 ms against 17.7 to 18.2 under load, and one run of two collapsed |
| Link-time optimization | Within the noise, and it needs a matching `llvm-ar` |
| 8 lock masters among 64 nodes, so that they stay awake | 4.05 and 3.34 cores against 4.08 and 3.22 |
| Binding each daemon and its load threads to one CPU | 1.29 cores instead of 2.00 at 1,250/s, but 7.5 cores for 7,300/s in overload, the same cost per file as without. It also changes the test, not the product |

Rejected without a trial:

- **Polling after a reply.** The caller takes 50 to 100 us to wake, which is more than a sleep costs.
- **FUSE over io_uring.** It is disabled in these kernels.
- **Lowering the inode lock unasked when the bucket is requested.** It would save the second node 0.5 ms,
  and cost a round trip for each file that its creator goes on writing.

## Early runs at 5,000 files/s

These runs precede the changes on this page. Run 8 is from `scripts/measure-farm.sh` with
`--rate 5000 --duration 300s`. Runs 1 to 7 are from the same steps with the stand-in at nice 0:

```
rollfs cluster up /dev/shm/farm --nodes 64 --size 200T -o cache_size=256M
rollfs bench farm --mounts "$(seq -s, -f /dev/shm/farm/mnt/%g 0 63)" --rate 5000 --duration 300s
du -sh /dev/shm/farm/image
rollfs cluster down /dev/shm/farm
rollfs cluster fsck /dev/shm/farm
```

| Version | Commit |
|---|---|
| Baseline, the first complete version | `d46d2a8b1f16b76425c502ac2a4b13b5a6bcd3c2` |
| Release 0.1.0 | `0c7ae4e0bc88b237e93d9eb2e1a2cb3090f25d87` |
| Intermediate | `e0042af0cc583645e3775768fe8328403e9f262b` |

Runs 1 to 6 alternated on an otherwise idle 32-core virtual machine: AMD EPYC (family 25, model 1),
125 GiB, Linux 6.18.44. Its host was shared and overloaded. *Steal* is the share of the run's vCPU time
that was spent waiting for a CPU of the host. Run 7 is from another 32-core virtual machine, which
ran other work at the same time. Run 8, a single run of the script, is from that machine while it was
idle (AMD EPYC family 26, Linux 7.3), so it is no comparison with run 7.

Latencies are in ms. Each version's runs are sorted by scratch p99, so the middle one of the three has
the median p99 and the outer two give its range.

| Version | Run | Steal | Scratch files/s | p50 | p99 | p99.9 | Background p99 | Longest call |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Release 0.1.0, other machine | 8 | unknown | 4,990 | 1.22 | 11.3 | 14.9 | 4.48 | 116 |
| Intermediate | 6 | 0.1% | 4,996 | 3.36 | 168 | 1,081 | 15.7 | 1,768 |
| Intermediate | 2 | 21% | 4,124 | 12,059 | 52,953 | 58,196 | 18,088 | 10,235 |
| Intermediate | 4 | 32% | 2,563 | 87,032 | 148,898 | 153,092 | 122,683 | 42,721 |
| Baseline | 5 | 6.5% | 5,006 | 8.96 | 18,350 | 19,661 | 14,156 | 10,464 |
| Baseline | 3 | 16% | 4,954 | 25,166 | 38,273 | 41,419 | 6,619 | 10,281 |
| Baseline | 1 | 42% | 1,578 | 132,121 | 209,715 | 213,910 | 203,424 | 33,137 |
| Baseline, other machine | 7 | unknown | 4,995 | 2.21 | 23.8 | 37.4 | 9.60 | 348 |

In every run no call failed, no read returned wrong data, the orphan backlog was flat and `fsck` found
a clean volume. Runs 1 to 4 were stopped by a timeout of 400 s after their measurement, so their final
check of the logs may be incomplete.

The p99 rises with the steal, whichever the version, so these runs do not show which version is
faster. The nodes, the stand-in and the load generator together used 23 of the 32 cores in run 6.
Arrivals are open-loop, so once the machine loses the remainder they queue, and the latency is the
time in that queue.

Three more alternating pairs of 45 s, of the baseline and `d2dc1ad478aa` with everything at nice -10 on
an otherwise idle 32-core virtual machine, are dominated by the cold start and show no difference. Their
scratch p99 is 532 to 950 ms and 745 to 860 ms; the lowest figure is from a run that timed out before its
final report.

Every run missed the p99 of 10 ms. Runs 1 to 5 lacked CPU. In runs 7 and 8 the 5% of files that a second node
opens set the p99: in run 8 their median is 10.5 ms, against 1.17 ms for the others. The cause in run 6 is not
established: both kinds were slow, and the p99 of the delay before the first call was 83 ms. The image took a
median of 29 GiB over the eight runs, with a range of 28 to 31.
