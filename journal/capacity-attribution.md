# What limits the capacity of 1.3

## Problem

The [first searches](capacity-1.3.md#first-series-86794ef) ended at 16,875 files/s against a target of 22,000, and the profile has no peak. We did not know which criterion fails first, or what each part of the job costs.

## Method

The main job ran on 64 nodes and 32 cores (AMD EPYC, Linux 6.18), on `936e50c` or `7a734d0` with the optimization profiles. A temporary patch timed each call of each scratch file, and
switched parts and variants between trials of 2 to 5 s. Busy time is that of the machine, and includes the start of each trial's threads.

In one series of six runs, the host took up to 9.5 cores. With a steal of 2 cores or more, every trial at 19,000/s had a p99 of 100 ms or more. That series resolved no variant.

## Attribution

These are two runs. A third had a steal of 0.5 to 1.6 cores, and failed from 14,000/s on.

| Files/s | Busy cores | Scratch p99, ms | Background p99, ms | Slowest 1%: in the shared directory | With a second node |
|---:|---|---|---|---|---|
| 5,000 | 13.0; 13.2 | 7.6; 7.9 | 4; 4 | 53%; 51% | 62%; 74% |
| 14,000 | 24.3; 24.7 | 12.5; 13.7 | 5; 5 | 65%; 68% | 63%; 52% |
| 17,000 | 25.6; 25.7 | 15.6; 18.9 | 6; 7 | 79%; 79% | 40%; 31% |
| 20,000 | 27.2; 27.5 | 27; 101 | 9; 14 | 90%; 99% | 20%; 10% |

**The scratch p99 fails first, through the queue for the kernel's lock on the shared directory.** We count 18 wakeups in series under that lock per file, and each waits in a run queue.
Near that limit, 1,000 more files/s take only 0.55 cores, because more events share a wakeup.

| 17,000/s, three runs | Busy cores | p99, ms | FUSE requests; loop iterations; peer messages; disk commands per file |
|---|---|---|---|
| The whole job, two trials per run | 25.5-25.9 | 14.8-19.7 | 15.2; 17.6; 5.1; 3.9 |
| Without the background load | 20.7-22.4 | 11.4-12.9 | 11.1; 14.1; 4.8; 3.5 |
| Without second nodes | 24.4-24.8 | 10.4-12.3 | 14.8; 15.7; 3.5; 3.7 |
| Without frames | 25.1-25.2 | 13.2-13.6 | 15.1; 17.6; 5.1; 3.4 |

Every run also had about 50,000 more disk commands/s for some seconds, a minute after the setup, when the sharing of the asset directories ended. That raised the p99 at 17,000/s to 36 to 52 ms,
at about the time at which a search tries 20,000/s. It had spoiled our trials at 23,000/s, and those without shared commits.

## Variants

Each has 8 to 10 trials of 2 s at 19,000/s, from five runs. A sixth run with steal and the trials during that burst are left out. **No gain exceeds the noise,** which follows the volume of the frames in a trial.
The mean busy time was 27.2 to 27.4 cores for all.

| Variant | Median p99 and range, ms | Verdict |
|---|---|---|
| Unchanged | 21.2 (16.9-24.8) | |
| The lock messages of a reclaim travel with other messages | 18.9 (16.4-25.6) | Kept. By counting, a file with a second node takes about 22 sends instead of 26. Its space is freed up to 1 s later |
| A directory is busy by the mean interval of its unlinks, not by the last one | 19.4 (17.4-24.1) | Kept. Before, one gap of 15 ms made an unlink wait for a shared commit under the kernel's lock |
| Read-ahead of 512 KiB on one connection, instead of 8 MiB | 18.0 (15.6-23.6) | Rejected: it would limit every sequential reader |
| Shared commits wait for 4 ms, and a second caller does not end the wait | 22.8 (21.0-24.6) | 3.1 disk commands per file instead of 3.9, but a median of 9 ms instead of 6.3 |
| Data and its log entry on one connection to the stand-in | 21.1 (19.7-24.8) | No gain |
| `TCP_QUICKACK` off before each read | 21.1 (17.4-24.1) | No gain |
| `sched_yield` after an iteration of over 100 us | 20.4 (18.9-22.0) | No gain |
| No copy to the scratch journal (incorrect) | 19.4 (15.5-29.2) | 0.1 cores, which bounds a cache that points into the journal |
| 4 threads per lane in the stand-in instead of 8, in alternate runs | | No difference |

## Shared commits at a low rate

At 5,000/s, files without a second node had a median of 2.6 ms and a p99 of 6.5 ms. The difference matches two timeouts of a shared commit. The writes of a frame overlap every commit, so its node began to
delay them, and by our estimate continued for 0.4 s after the frame. A commit now waits only if such commits are also less than 4 ms apart on average. This was not measured alone, and the next series showed no lower p99 at 5,000/s.

## Rejected without a trial

A send of a file with a second node costs about 50 us, or 0.05 cores at 20,000 files/s.

| Design | Would save | Reason |
|---|---|---|
| One master for the open lock and the inode lock | 4 sends, no round trip | A finalize and a rollback would have to move held locks, their mirrors and their bounds between shards |
| Also a record with the master of the name, which grants all three locks at once | 3 more, and one round trip of seven | Needs the first |
| The creator masters the locks of its new files | 14 sends in all | Needs the first, an allocator that selects records by master, and bounds in mastered shards. Only 64 nodes are masters |
| `ESTALE` for the LOOKUP, and the wait for the name lock in the path walk of the retry | The round trip under the kernel's lock | Three more requests. It uses up the only retry, which a lost deferred commit needs, and not every caller retries |

The [conditional write](name-path.md#floors) was not built either. It holds the kernel's lock for three disk round trips, and that hold is the limit on [separate machines](separate-machines.md).
