# The profile of the main job on 32 cores

## Problem

The [scratch capacity](scratch-capacity.md) was 10,000 files/s against a target of 40,000, and only a
quarter of the job had been profiled. At 16,000/s, files queued for seconds while a quarter of the CPU time
was idle.

## Result

**Both targets are missed, and no change of the product on this page was kept.** The profile has no peak, and
the largest single gain was 8% of the daemons' CPU time. The one kept change corrects the
[priority of the stand-in](#scheduling), which is test setup.

These are single searches with 64 mounts, trials of 10 s and a last one of 30 s, on two otherwise idle 32-core
virtual machines (AMD EPYC family 25, Linux 6.18.44). Each trial is given as its rate and its scratch p99 in ms,
and the first one is the warm-up.

| Machine | Search | Warm-up | Capacity | Trials |
|---|---|---:|---:|---|
| 1 | `a9169dd` | 70 s | 11,625 | 6,000: 86, 12.3; 12,000: 205, 113; 9,000: 21.0; 10,500: 27.9, 23.6; 11,250: 27.1, 22.5; 11,625: 22.5, 24.6 |
| 1 | The same with `--fsync` | 70 s | 7,969 | 3,000: 23.8, 11.0; 6,000: 15.0; 12,000: 623, 487; 9,000: 24.1; 10,500: 39.4, 40.4; 9,750: 37.9, 29.2; 9,375: 28.4, 24.1, 35.8; 7,969: 18.7 |
| 1 | FUSE floor | 5 s | 38,750 | 20,000: 2.3, 7.2; 40,000: 83, 43; 30,000: 1.9; 35,000: 2.8; 37,500: 3.4; 38,750: 3.5, 3.4 |
| 2 | `442b73d` | 90 s | 9,000 | 8,000: 5,505, 22.0; 16,000: 3,637, 3,441; 12,000: 2,458, 2,327; 10,000: 122, 71; 9,000: 32.0, 22.5; 9,500: 32.5, 33.8; 9,250: 26.6, 28.4; 9,000: 21.2 |
| 2 | FUSE floor | 35 s | 54,000 | 32,000: 1.6, 1.8; 64,000: 79, 332; 48,000: 6.1; 56,000: 83, 36; 52,000: 12.2; 54,000: 12.9, 14.0 |

The first search of the floor understates it: 40,000/s failed soon after the setup and bounded the search, although
38,750/s then had a p99 of 3.4 ms. The steal was up to 8% for `442b73d`, and at most 2% in the other searches.

With [final trials of 5 minutes](#final-trials-of-5-minutes), `12fc1c2` reaches a median of 11,563/s.

## Method

Unless stated otherwise, figures are from 64 nodes on a 32-core virtual machine (AMD EPYC family 26, Linux 7.3),
with builds between release 1.1.0 and `a9169dd`. A temporary patch of the load generator ran a list of trials
of about 5 s on one tree, each with its own rate and parts. Most started 20 to 60 s after the setup, so the caches
were still filling. Each row is a single trial.

The host was shared. With a steal of 3 cores, 15,000/s had a p99 of 1.5 s, and 25 s earlier, without steal, of 70 ms.
Small changes were therefore measured *side by side*: two to four clusters of 16 nodes ran at the same time on 8
cores, with one seed and 2,400 files/s together. That resolves about 5% of the daemons' user time.

## Where the time goes

Release 1.1.0. CPU time is in cores; the totals of the processes exceed the busy time by up to 15%.

| Load | Busy | Daemons, user and system | Load generator | Stand-in | Context switches/s | Lock messages/s |
|---|---:|---:|---:|---:|---:|---:|
| None, with all links in use | 0.8 | 0.3, 0.4 | | | 11,000 | 500 |
| Background calls | 13.3 | 3.4, 3.8 | 2.9 | 0.9 | 324,000 | 31,000 |
| Frames | 3.8 | 0.4, 1.0 | 0.2 | 1.4 | 51,000 | 400 |
| 10,000 scratch files/s | 11.6 | 4.5, 5.2 | 2.5 | 0.9 | 330,000 | 51,000 |
| All three | 21.2 | 7.8, 7.7 | 5.1 | 2.0 | 405,000 | 81,000 |
| The FUSE floor, all three at 12,000/s | 13.3 | 0.7, 4.9 | 6.1 | | 565,000 | |
| The FUSE floor at 40,000/s | 20.4 | 1.1, 7.8 | 9.5 | | 863,000 | |

A `cpu-clock` profile in overload, at 12,400 files/s, in percent of the machine. 27% was idle.

| | Total | User | Waking another CPU | Switching and timers | Sockets | `/dev/fuse` | Other |
|---|---:|---:|---:|---:|---:|---:|---:|
| Daemons | 49.3 | 24.0 | 6.8 | 3.7 | 7.6 | 3.9 | 3.4 |
| Load generator | 18.5 | 2.4 | 3.3 | 3.2 | | | 9.6 |
| Stand-in | 5.0 | 0.9 | 0.4 | 0.3 | 1.3 | | 2.1 |

The first user function is `LockClient::find_lock` with 1.1%. Events per second at 12,000 files/s, in later builds:

| Event | Count | Of these |
|---|---:|---|
| Event loop iterations | 205,000 | 21,000 for a timer alone |
| FUSE requests | 145,000 | 84,000 for scratch files. 100,000 further reads fail with `EAGAIN` |
| `sendmsg` and `recvmsg` of the daemons | 120,000 each | |
| Lock messages | 93,000 | About 36,000 for the buckets of scratch files, and 32,000 for assets that a node sees for the first time |
| Disk commands | 35,000 | 6,800 reads of directory times, 5,000 reads of file data, 2,500 of buckets; 12,400 writes of the log and of data |
| New threads, which invalidate names | 830 | |

Linux 6.18 sends two more GETATTRs per scratch file: we counted 20,900/s at 9,300 files/s.

## Roofline

An iteration of the event loop takes 80 to 110 us, half of it in user mode, for fewer than two events. The cause
is the state of the CPU's caches. A chain of 200 dependent accesses takes this many ns per access:

| | 4 KiB pages | Huge pages | Adjacent cache lines |
|---|---:|---:|---:|
| In a loop | 6 | 6 | 2 |
| After a sleep of 200 us on one CPU | 26 | 52 | 16 |
| After a move to another CPU | 328 | 241 | 141 |

So 150 cache lines explain the user time of an iteration. A reply that wakes its caller costs the daemon another 12 us.

- The floor spends 0.25 ms per further scratch file and 10 cores on the rest of the job. It needs 20
  cores at 40,000/s, so **the target leaves about 0.1 ms per file for the filesystem**, including its background work.
  One iteration of the event loop costs that, and a lock round trip takes two.
- rollfs spends 1.1 ms per scratch file when they run alone. At most 25 cores were busy in any trial with the
  default scheduler, and 10,000/s already takes 21.

## Scheduling

In overload, 150 threads wait in run queues while 9 CPUs are idle. A CPU runs only daemons for 10 to 40 ms, while
others idle for 5 to 10 ms. We took this for a reserve of 40%. It is not: with `SCHED_RR` for every thread, all 32
cores were busy at 12,000/s, for the same work.

Each process of a local cluster has its own session, and the kernel's autogroup scheduling gives each session
the same weight. `renice` therefore did nothing, and the 17 threads of the stand-in shared the weight of one daemon,
as do the threads of the load generator. The setups below alternated three times at 15,000/s, after 66 s of load.
One trial of each had a steal of 3 cores and is left out; their scratch p99 was 1,376, 1,458, 1,688 and 60 ms.

| Setup | Stand-in threads in run queues | Scratch p99, ms | Background p99, ms | Median with a second node, ms |
|---|---:|---:|---:|---:|
| As before | 6.4, 7.6 | 67, 84 | 23, 25 | 29, 34 |
| The stand-in's session at nice -10. **Kept**, since the method always said so | 1.4, 1.2 | 154, 70 | 25, 21 | 34, 23 |
| Also the load generator's session at nice -5 | 1.4, 1.0 | 74, 45 | 21, 17 | 32, 26 |
| Instead each daemon and its load threads bound to one CPU | 0.6, 0.8 | 24.6, 21.5 | 11, 10 | 9.6, 9.6 |

The kept change shortens the median frame from 740-870 ms to 320-590 ms, but shows no gain in the scratch p99. Binding passes 15,000/s with 18.5
cores. We did not adopt it: it makes the test easier, and a render node cannot bind its applications to the daemon's CPU.

Single trials at 12,000/s, where the unchanged setup had a p99 of 37 to 66 ms once warm:

| Attempt | Result |
|---|---|
| Only the daemons bound to CPUs | User time 6.4 cores instead of 8.3, system time 9.6 instead of 8.1; p99 44 ms |
| The same with `SCHED_RR` for the daemons and the stand-in | 26 cores; p99 75 ms |
| `SCHED_BATCH` for the daemons | 4% less CPU; p99 38 ms. On a busy render node, each request would wait for a time slice |
| One session for all processes, so that nice values count | A collapse, with a p99 of 1.5 to 2.5 s. Another process was active during this run |

## Attempts in the product

| Attempt | Own gain | Why it is not kept |
|---|---|---|
| 6 lock masters instead of 63 | Daemons 14.2 cores instead of 15.5, p99 30 ms instead of 34 at 12,000/s and 57 instead of 78 at 15,000/s, in one pair. With 3 masters among 16 nodes, 3.35-3.61 cores against 3.58-3.85 in three pairs | The loss or upgrade of a master would move ten times the state. `master=never` gives the same assignment. See also [operation shipping](operation-shipping.md) |
| Profile-guided and link-time optimization | User time 9 to 15% lower in six trials side by side, which is 4% of the job | Needs a profile in the repository, or FUSE during the build |
| Link-time optimization alone | User time 0.53 cores against 0.53 | No gain |
| mimalloc | 0.63 against 0.59 | No gain |
| One timer for the ticks of all sessions, with a random phase per node | 0.57, 0.61, 0.64 against 0.51, 0.58, 0.62 | No gain with 16 nodes; not measured with 64 |
| Evicting an empty bucket with its lock, and a frame pool that does not read the free frames | 0.53, 0.61, 0.66 against 0.57, 0.61, 0.64 | No gain in CPU time |
| Kernel timeouts of 2.5 s instead of 1 s for subdirectories of a stable directory (`b43306c`) | About 8,000 fewer LOOKUPs/s and 2,000 more GETATTRs/s, which is 4% of the requests. Side by side, the daemons took 1.07, 1.16 and 1.20 cores against 1.07, 1.19 and 1.20 | Doubles the longest wait of a directory rename |

We also suspected that frames cause the tail, because they commit every 2 ms and read 1 MiB at a time. With 16 nodes
on 8 cores at 3,000/s, files without a second node had a p99 of 74 ms on a node that was reading a frame, 29 ms on one
that was writing one, and 21 ms on the others. The first two groups are 1% and 5% of the files, and raise the p99 only to 23 ms.

Rejected without a trial:

- **Leaving a new scratch file out of unrelated commits.** A commit between its create and its unlink costs another
  commit and a bucket write, which in turn catch more files: commits rise from 6,000/s to 8,000-16,000/s in overload.
  But changes of names must become durable in order.
- **Sending a bucket release with the next message to its master.** A link carries 20 messages/s, so the next node would
  often need a callback.
- **Omitting the read of a shared directory's times.** The daemon cannot tell a path walk from a `stat`.

## Final trials of 5 minutes

[Benchmarks](benchmarks-1.1.md#method) has the method, the machine and the steal of six alternating searches.
The final trial took 300 s for `12fc1c2`, and only 30 s for the baseline, which favours the baseline.

- These runs do not establish a gain over [`47019f4`](scratch-capacity.md#on-64-nodes), which reached 7,750 to 12,000/s
  in a separate series, with no warm-up and no priority for the stand-in's session.
- The baseline's median was 6,750/s then, and is 5,313/s here. In runs 3 and 5, its first final trial failed by
  0.3 and 0.1 ms, which cost it 15% each time. Against 6,750/s, the gain is 1.7 times instead of 2.2.
- `12fc1c2` passed each final trial at the first attempt. In runs 2 and 6, its p99 was 4.6 ms below that of the
  preceding trial of 10 s, so the short trials may have bounded those searches too low.
- Its first trial at 10,000/s failed in every run, and the repetition passed. We did not isolate the cause.

These are all trials in order, with latencies in ms. The trial of 45 s is the warm-up, and the bold rate is the capacity.

| Run | Files/s | Seconds | Passed | Scratch p50 | p99 | p99.9 | Background p99 |
|---|---:|---:|---|---:|---:|---:|---:|
| 1, baseline | 5,000 | 45 | No | 19.5 | 1,769 | 2,064 | 248 |
| | 5,000 | 10 | No | 10.2 | 71.7 | 114 | 31.2 |
| | 5,000 | 10 | No | 5.4 | 36.9 | 51.7 | 15.9 |
| | 2,500 | 10 | No | 3.5 | 25.6 | 35.8 | 11.0 |
| | 2,500 | 10 | No | 3.5 | 25.1 | 31.7 | 10.6 |
| | 1,250 | 10 | Yes | 3.3 | 23.3 | 34.3 | 9.9 |
| | 1,875 | 10 | Yes | 3.2 | 23.3 | 31.7 | 10.0 |
| | 2,188 | 10 | Yes | 3.2 | 22.3 | 32.3 | 9.5 |
| | 2,344 | 10 | Yes | 3.2 | 22.8 | 34.3 | 10.1 |
| | 2,422 | 10 | Yes | 3.1 | 21.8 | 31.5 | 9.6 |
| | **2,422** | 30 | Yes | 3.1 | 21.8 | 30.0 | 9.2 |
| 2, `12fc1c2` | 5,000 | 45 | No | 3.5 | 156 | 381 | 76.8 |
| | 5,000 | 10 | Yes | 2.6 | 12.5 | 16.9 | 6.5 |
| | 10,000 | 10 | No | 7.4 | 105 | 195 | 26.4 |
| | 10,000 | 10 | Yes | 4.6 | 22.3 | 32.3 | 10.6 |
| | 20,000 | 10 | No | 3,047 | 4,850 | 5,112 | 27.6 |
| | 20,000 | 10 | No | 3,473 | 5,308 | 5,636 | 30.2 |
| | 15,000 | 10 | No | 1,081 | 2,425 | 2,687 | 30.2 |
| | 15,000 | 10 | No | 639 | 1,769 | 2,032 | 27.4 |
| | 12,500 | 10 | No | 8.8 | 76.8 | 150 | 19.2 |
| | 12,500 | 10 | No | 9.0 | 66.6 | 118 | 18.7 |
| | 11,250 | 10 | No | 4.9 | 25.1 | 39.4 | 11.5 |
| | 11,250 | 10 | No | 6.4 | 36.4 | 60.4 | 14.6 |
| | 10,625 | 10 | Yes | 4.7 | 24.3 | 46.6 | 11.0 |
| | 10,938 | 10 | No | 5.6 | 37.4 | 133 | 14.3 |
| | 10,938 | 10 | Yes | 4.3 | 22.8 | 71.7 | 10.4 |
| | **10,938** | 300 | Yes | 3.6 | 18.2 | 41.0 | 8.3 |
| 3, baseline | 5,000 | 45 | No | 3.4 | 156 | 426 | 51.2 |
| | 5,000 | 10 | Yes | 3.3 | 22.0 | 31.7 | 10.2 |
| | 10,000 | 10 | No | 7.3 | 43.5 | 68.6 | 16.4 |
| | 10,000 | 10 | No | 6.7 | 39.9 | 56.3 | 16.1 |
| | 7,500 | 10 | Yes | 3.8 | 24.6 | 33.3 | 10.9 |
| | 8,750 | 10 | No | 4.4 | 26.6 | 35.3 | 11.3 |
| | 8,750 | 10 | No | 4.4 | 27.1 | 37.9 | 11.4 |
| | 8,125 | 10 | No | 4.2 | 25.1 | 32.8 | 11.1 |
| | 8,125 | 10 | No | 4.3 | 26.4 | 36.4 | 11.8 |
| | 7,813 | 10 | No | 4.4 | 26.9 | 35.8 | 12.3 |
| | 7,813 | 10 | No | 4.5 | 27.6 | 36.9 | 12.5 |
| | 7,500 | 30 | No | 4.1 | 25.3 | 35.3 | 11.8 |
| | **6,375** | 30 | Yes | 3.5 | 22.3 | 28.7 | 10.2 |
| 4, `12fc1c2` | 5,000 | 45 | No | 2.5 | 94.2 | 283 | 64.0 |
| | 5,000 | 10 | Yes | 2.2 | 11.0 | 14.5 | 6.0 |
| | 10,000 | 10 | No | 3.5 | 28.4 | 91.1 | 13.3 |
| | 10,000 | 10 | Yes | 3.1 | 14.8 | 21.5 | 7.3 |
| | 20,000 | 10 | No | 1,982 | 3,539 | 3,736 | 23.0 |
| | 20,000 | 10 | No | 1,540 | 2,949 | 3,146 | 22.3 |
| | 15,000 | 10 | No | 8.7 | 125 | 205 | 17.2 |
| | 15,000 | 10 | No | 46.6 | 737 | 1,040 | 23.3 |
| | 12,500 | 10 | Yes | 4.6 | 23.3 | 38.4 | 10.1 |
| | 13,750 | 10 | No | 6.0 | 32.3 | 52.2 | 12.3 |
| | 13,750 | 10 | No | 5.9 | 31.7 | 53.2 | 12.4 |
| | 13,125 | 10 | Yes | 4.6 | 22.8 | 35.3 | 10.0 |
| | **13,125** | 300 | Yes | 4.5 | 22.8 | 36.4 | 9.9 |
| 5, baseline | 5,000 | 45 | No | 3.5 | 266 | 508 | 54.3 |
| | 5,000 | 10 | Yes | 3.2 | 22.0 | 31.7 | 10.4 |
| | 10,000 | 10 | No | 8.7 | 67.6 | 128 | 19.2 |
| | 10,000 | 10 | No | 7.2 | 43.5 | 65.5 | 17.4 |
| | 7,500 | 10 | No | 4.3 | 26.4 | 35.3 | 11.4 |
| | 7,500 | 10 | No | 4.3 | 26.9 | 36.4 | 11.8 |
| | 6,250 | 10 | Yes | 3.9 | 24.8 | 34.3 | 11.1 |
| | 6,875 | 10 | No | 4.7 | 28.4 | 39.4 | 12.9 |
| | 6,875 | 10 | No | 4.3 | 27.1 | 37.4 | 12.0 |
| | 6,563 | 10 | No | 4.3 | 26.4 | 35.8 | 12.0 |
| | 6,563 | 10 | No | 4.2 | 26.4 | 36.4 | 12.2 |
| | 6,250 | 30 | No | 4.0 | 25.1 | 33.3 | 11.3 |
| | **5,313** | 30 | Yes | 3.5 | 22.5 | 30.7 | 10.1 |
| 6, `12fc1c2` | 5,000 | 45 | No | 2.8 | 145 | 385 | 91.1 |
| | 5,000 | 10 | Yes | 2.4 | 11.6 | 15.7 | 6.2 |
| | 10,000 | 10 | No | 5.4 | 64.5 | 150 | 18.2 |
| | 10,000 | 10 | Yes | 3.6 | 17.2 | 24.1 | 8.3 |
| | 20,000 | 10 | No | 2,851 | 4,522 | 4,653 | 26.6 |
| | 20,000 | 10 | No | 2,621 | 4,129 | 4,653 | 26.1 |
| | 15,000 | 10 | No | 532 | 1,556 | 1,753 | 26.9 |
| | 15,000 | 10 | No | 598 | 1,769 | 1,950 | 26.6 |
| | 12,500 | 10 | No | 8.8 | 57.9 | 96.3 | 17.9 |
| | 12,500 | 10 | No | 6.8 | 38.4 | 63.0 | 15.0 |
| | 11,250 | 10 | Yes | 4.5 | 22.0 | 31.7 | 10.2 |
| | 11,875 | 10 | No | 6.0 | 36.4 | 59.9 | 14.2 |
| | 11,875 | 10 | No | 6.3 | 33.3 | 52.7 | 13.7 |
| | 11,563 | 10 | Yes | 4.5 | 22.5 | 33.3 | 10.4 |
| | **11,563** | 300 | Yes | 3.8 | 17.9 | 26.1 | 8.4 |
