# Where the time goes in each scratch form

64 nodes on one otherwise idle virtual machine with 32 cores, the image on tmpfs, D = 0.5 ms and N = 0.2 ms. The job has its full size and
offers 5,000 files/s for 20 s, after a warm-up of 10 s. The load generator is that of the newer commit in every run.

```sh
scripts/measure-time-split.py ROLLFS --bench NEWER_ROLLFS --warm-up 10s --duration 20s --keep-files --scratch-form FORM |
  jq -f scripts/time-split-summary.jq
```

## Release 1.3.1

Each cell has two runs: 1.3.1, and then `0c2acce1`, whose daemon differs only in names and the protocol number. No call failed. `fsck` was not run.
The very first run also paid for the first use of the machine's memory: its setup took 19 s, and its stand-in 1.2 cores in the image instead of 0.3.

| | `unlink-first` | `write-first` | `mixed` |
|---|---|---|---|
| Trial, against a limit of 20 s (the schedule) | 20.7; 21.1 s | 25.0; 24.7 s | 25.1; 25.1 s, which is the cutoff for arrivals |
| Half, 90% and the last node had finished at, second run | 20.0, 20.1, 21.1 s | 23.8, 24.5, 24.7 s | 25.1, 25.1, 25.1 s |
| Why the last were last | Probably a frame: their p99 is 1.4 s | The backlog, which is similar on all nodes | The same |
| Completed files/s, over that time | 4,849; 4,746 | 4,018; 4,077 | 3,066; 3,362 |
| Scratch p50, ms | 3.9; 3.2 | 2,015; 2,130 | 5,177; 3,998 |
| Scratch p99, ms | 19; 11 | 5,308; 5,046 | 10,617; 9,306 |
| Limit of a local file | N + 2 D = 1.2 ms | N + 3 D = 1.7 ms | 1.2 to 2.9 ms |
| Background p99, ms | 7.7; 5.1 | 6.0; 6.0 | 6.0; 5.8 |
| Callers in a call, second run: waiting for the daemon, for the kernel's lock on a directory, runnable | 71%, 1%, 28% | 26%, 71%, 3% | 28%, 70%, 2% |
| Event loop of the median node, second run: running, waiting for a CPU | 13%, 6% | 18%, 10% | 17%, 10% |
| Event loop of the busiest node: running | 16% | 50% | 40% |
| Busy cores, second run: daemons' own code, their network, their other kernel code; callers; stand-in | 3.4, 1.9, 3.4; 3.6; 2.2 | 4.9, 3.8, 4.5; 3.7; 3.0 | 4.4, 3.7, 3.9; 3.5; 3.1 |
| Lock messages of all parts per file | 6.1; 6.2 | 29.8; 29.5 | 32.0; 30.1 |
| Of those, second run: times, buckets, index, names | 0.1, 0.2, 0.0, 3.2 | 18.3, 3.8, 0.1, 3.1 | 13.4, 5.2, 3.3, 3.2 |
| Disk commands of all parts per file | 8.6; 8.5 | 17.6; 17.1 | 22.0; 21.7 |
| The daemons' CPU time of all parts per file, us | 2,064; 1,676 | 3,307; 3,259 | 4,185; 3,762 |

In the two slow forms, a third of the cores is idle and 70% of the callers wait for the kernel's lock on a directory. Its holder waits for the
times lock, which causes most of the messages. In the form `mixed`, the 1% of `mkdir` calls adds the index lock, and five reads per file. So the
nodes must coordinate differently; doing less work would not help. The seconds of latency are the queue of an overloaded open loop, and grow with the
duration of the trial.

## With terms, pending names for every name, and commits in one round trip

Commit `881b8be3` on another idle machine of the same kind, **one run each**. Both builds had the optimization profiles of 1.3.0, which match less of the new code.
No call failed. `fsck` was not run on these volumes, but was clean after each finished capacity search below.

| | 1.3.1: `unlink-first` | `unlink-first` | `write-first` | `mixed` |
|---|---|---|---|---|
| Half, 90% and the last node had finished at, against 20 s | 20.0, 20.1, 20.7 s | 20.0, 20.1, 20.7 s | 20.1, 20.1, 20.5 s | 20.1, 20.1, 20.9 s |
| Scratch p50; p99, ms | 3.0; 10.1 | 3.2; 10.9 | 7.7; 21.8 | 8.6; 23.0 |
| Those that a second node opens | 8.1; 17.2 | 8.3; 18.2 | 14.5; 31.0 | 15.2; 37.9 |
| Background p99, ms | 4.9 | 4.7 | 6.1 | 6.1 |
| Frames p50, ms | 291 | 369 | 385 | 373 |
| Callers in a call: waiting for the daemon, for a directory, runnable | 72%, 1%, 27% | 70%, 2%, 28% | 66%, 4%, 30% | 62%, 4%, 34% |
| Event loop of the median node: running, waiting for a CPU | 12%, 5% | 14%, 7% | 21%, 11% | 22%, 12% |
| Event loop of the busiest node: running | 15% | 17% | 37% | 36% |
| Busy cores: daemons' own code, their network, their other kernel code; callers; stand-in | 3.5, 1.8, 3.0; 3.4; 2.0 | 4.0, 2.0, 3.2; 3.6; 2.0 | 5.8, 2.7, 5.7; 3.9; 2.7 | 5.7, 3.3, 6.0; 4.1; 2.7 |
| Peer messages of all parts per file | 6.3 | 7.1 | 10.8 | 13.9 |
| Of those, for locks | 6.1 | 6.8 | 6.7 | 10.6, with 3.2 for buckets |
| Disk commands of all parts per file | 9.0 | 9.5 | 12.6 | 12.9 |
| The daemons' CPU time of all parts per file, us | 1,596 | 1,879 | 2,871 | 2,950 |

The last nodes are again probably those with a frame in progress. **Every form now holds 5,000 files/s, but the two new ones only just meet the p99 of 25 ms.**
Their median is 4.5 to 5 times the limit of 1.7 ms. The lock convoy is gone, and the time is now CPU time and wakeups: a file costs the daemons 1 ms more than in the default form.

**The default form has not gained, and costs 18% more CPU time.** The cause is not traced. Candidates are the stale profiles, the compression of log entries and the pacer.

### Capacity

```sh
scripts/measure-farm.sh ROLLFS OUTPUT --rate 10000 --warm-up 5s --find-capacity --trial-duration 3s --duration 10s --keep-files --scratch-form FORM
```

| Form | 1.3.1 | `881b8be3` | p99 at 10,000/s, after the warm-up |
|---|---|---|---|
| `unlink-first`, alternating | No result within 140 s on a disturbed host; 10,838; 14,375 | 12,188; 13,750; 14,375 | 21 to 39 ms; 1.3.1 has 14 to 15 |
| `write-first`, one run | | **1,211** | 324 and 442 ms |
| `mixed`, one run | | **4,844** | 229 and 287 ms |

The warm-up itself, at 10,000/s on a new cluster in the default form, has a p99 of 418 to 541 ms, against 84 to 101 ms for 1.3.1. So a cold start has become slower.

The 1,211 contradicts the 5,000/s above. That search began with three overloaded trials, and then had a p99 of 80 and 56 ms at 5,000/s, 28 to 30 ms at 2,500/s,
26 to 38 ms at 1,250/s and 14 to 17 ms below. Either the cluster recovers slowly from an overload, or job directories with few changes keep opening and closing terms.
Neither is verified.

### Next

1. Trace the latency of `write-first` at low rates and after an overload.
2. Profile the daemons in that form. Their kernel time outside the network has grown by three quarters, which may be the inspection of callers for each GETATTR.
3. Record new profiles, and then find what remains of the default form's extra CPU time and of its slow start.
4. Find the bucket messages of the form `mixed`, whose second-node files set its tail.

A first look, in one run per row on another idle machine, with `--scale 0`, 64 nodes, and 8 s after a warm-up of 8 s. The rows ran in this order on one cluster:

| Form; files/s | p50; p99, ms | Per file: FUSE requests; peer messages; disk commands |
|---|---|---|
| `unlink-first`; 5,000 | 2.9; 8.8 | 9.3; 5.7; 4.6 |
| `write-first`; 1,250 | 5.5; 14.6 | 12.9; 12.3; 9.2 |
| `write-first`; 5,000, partly under `perf` | 6.5; 16.0 | 12.9; 9.7; 7.9 |
| `write-first`; 10,000 | 9.5; 34.3 | 12.8; 9.0; 7.8 |
| `write-first`; 5,000 | 6.2; 15.2 | 12.9; 9.7; 8.0 |

So a p99 of 15 ms is this form's base even at a low rate, and not a queue. It adds 3.6 requests, 4 messages and 3.3 commands to each file. That run did not overload the cluster,
so it neither shows nor rules out a slow recovery.
In the profile of the third row, reading `/proc/TID/stack` took 6% of the daemons' time, without opening it.
