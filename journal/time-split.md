# Where the time of the main job goes

Commit `ed53a37e` from `make build`, one run of each case. **All 64 nodes shared one virtual machine** with 32 cores and Linux 7.3, since no separate machines were available.
The volume had 200 TB with its image on tmpfs, a disk latency (D) of 0.5 ms and a network round trip (N) of 0.2 ms. It held the job's 20,000 assets, not the farm's 40 million files.
The host took 2.4 cores on average during the main run. No call failed or returned wrong data; `fsck` was not run.

```sh
scripts/measure-time-split.py ROLLFS --rate 5000 --duration 300s --keep-files
```

## The main job

| | Setup: 20,000 assets, 15 GB | Trial: 5,000 scratch files/s, 20,000 other calls/s, 10 frames/s |
|---|---|---|
| Duration | 6.9 s | 300.5 s |
| Limit | 0.4 s: each node creates its 312 files in turn, at N + 2 D. It omits the data, so it is too low | 300 s, since arrivals follow a schedule |
| Half of the nodes, 90% and the last had finished at | 5.1, 6.7, 6.7 s | 300.0, 300.1, 300.6 s |
| Long tail | Below the sampling interval of 0.25 s | 0.5 s |
| Why the last were last | More work: the last six read 474 to 620 MiB, the first four 199 to 272 | Probably a frame in progress: those take up to 1.6 s, and no call took over 36 ms |
| Event loop of the median node, up to the 90%: running, waiting for a CPU, waiting for an event | 11%, 8%, 81% | 10%, 2%, 88% |
| Callers in a call: waiting for the daemon, for the kernel's lock on a directory, running or runnable | 37%, 60%, 3% | 78%, 1%, 20% |
| Busy cores of the daemons: own code, network, FUSE, other kernel code | Not measured | 4.5, 1.0, 0.8, 1.0 |
| Busy cores of the callers, and of the disk stand-in | Not measured | 2.3, 1.5 |

Mounting all nodes took 0.6 s. A node has finished the setup once its daemon has read 99% of that phase's bytes, and the trial with its last operation.
The shares of the loop come from `schedstat`, those of the callers from about one sample of `wchan` per second, and the cores from 3 s of `perf` early in the trial.

| Request, ms | Typical (p50) | Slowest 1% (p99) | Limit | p50 over the limit | Of the p50: disk | Network | The rest |
|---|---:|---:|---|---:|---:|---:|---:|
| Scratch file on one node (95%) | 2.40 | 5.7 | 1.2: the name's lock, and a commit each for the create and the unlink | 2.0 | 1.04 | 0.15 | 1.21 |
| Scratch file that a second node opens (5%) | 6.72 | 12.8 | 2.4: also a round trip to find it, and its data written and read | 2.8 | 2.08 | 1.24 | 3.40 |
| `stat` | 0.14 | 1.4 | No disk or network if cached | | 0 | 0 | 0.14 |
| Read of an asset | 0.82 | 3.1 | 0.5: one disk read if not cached | 1.6 | 0.54 | 0.01 | 0.27 |
| Append | 3.20 | 10.4 | 0.5: one commit | 6.4 | 0.99 | 0.01 | 2.20 |
| Frame, 160 writes at the median | 299 | 1,409 | 80: one commit for each write | 3.7 | 158 | 5 | 136 |

The limits count only the injected latencies that today's promises need. The disk and network parts are the growth of the p50 with 1 ms more of each (below), times D or N.
Those runs were short and had colder caches, so the parts are estimates. The rest is CPU time, wakeups and queues.

## Toward the limits

Each case ran for 8 s after a warm-up of 6 s, which is too short to establish a capacity.

| Case | Scratch p50, p99, ms | Busy cores | Callers waiting for the daemon, for a directory, runnable |
|---|---|---:|---|
| The main job | 2.5, 8.6 | 11.1 | 78%, 1%, 20% |
| 15,000 files/s | 2.8, 10.0 | 15.4 | 84%, 3%, 14% |
| 25,000 files/s | 6.2, **125** | 22.8, and 2.3 for the host | 35%, 34%, 31% |
| 256 nodes | 2.7, 10.1 | 15.9 | 68%, 0%, 32% |
| `fsync` of each scratch file | 3.6, 8.8 | 10.7 | 90%, 0%, 10% |
| D = 1.5 ms | 4.6, 13.4 | 10.0 | 91%, 0%, 8% |
| N = 1.2 ms | 3.2, 14.5 | 10.4 | 84%, 2%, 14% |

Not tried here: more data, 1,000 nodes, and faults.

## What stands in the way

At the brief's load, the nodes mostly wait, and no phase has a tail worth moving.

1. **Writes are furthest from their limit.** Each takes two disk round trips, since [data precedes its log entry](bugs/two_damaged_sectors_undo_write.md). The append's other 2.2 ms are not attributed.
2. **Between 15,000 and 25,000 files/s, callers queue for the kernel's lock on a directory** and for CPUs, as [before](capacity-attribution.md). That lock is held across the requests of a create and an unlink.
3. **Half of a scratch file's time is neither disk nor network.** The whole job takes 22 FUSE requests and 31 context switches of the daemons per scratch file.
4. **More nodes cost messages:** 16.0 per scratch file on 256 nodes, against 7.6 in the equally short runs on 64.

Nothing has been changed for speed on the basis of this table.
