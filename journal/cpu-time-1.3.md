# The CPU time of the main job in 1.3

## Problem

Release 1.2.1 took 425 us of user time per scratch file, which is 145 us more than 1.2.0. For 30,000 files/s on 32 cores, all processes together
may take about 700 us per file.

**That budget is missed by a factor of two.** At 15,000 files/s, a file takes 1,560 us: 1,000 in the daemons, of which 364 are user time, 180 in the
stand-in and 380 in the load generator. That includes 1.3 background calls and the frames.

The [comparison with 1.2.1](capacity-1.3.md) came later. One large search on a draft of `483bced`, with new profiles, gave 11,625 files/s over 30 s, with a p99 of 24.3 ms. The host took 1.6 cores.
Two trials at 12,000/s right after the warm-up of 70 s had a p99 of 655 and 25.6 ms, which bounded the search. The first is not traced. Release 1.2.1 did not run beside it.
The run at 15,000/s held its rate, but recorded no p99 for its steady state.

## Method

*Large* is the main job on 64 nodes and 32 otherwise idle cores (AMD EPYC family 25, Linux 6.18). *Small* is 24 nodes with `--scale 0.375` on 12 cores of a
busy machine (family 26, Linux 7.3). A temporary switch in shared memory alternated the variants in windows of 1.5 to 2 s within one run. Figures are the CPU
time of all processes per scratch file, as the median and range of those windows. Shares are of the `perf` samples of all processes.

## Profile

| Share, large, with the changes below and new profiles | % |
|---|---:|
| Waking another thread (`_raw_spin_unlock_irqrestore`) | 19 |
| Switching (`finish_task_switch`) | 11 |
| The rest of the kernel | 41 |
| User time of the daemons | 24 |
| User time of the stand-in and the load generator | 6 |

No user function has over 1.2%. Before the changes, the user time of the daemons was 32% of the small job. Two additions of 1.2.1 stood out: commits with
their disk commands had about 4%, and the scratch journal 2.8%. We did not profile 1.2.0 beside it.

## Kept

| Change | Own gain |
|---|---|
| `copy_bytes`. In libstdc++ 12, `std::ranges::copy` tests `__memcpyable` with its arguments reversed, so constant input gets a loop. In the scratch journal, clang left that at one byte per iteration | `ScratchJournal::add_blocks` and `extend_to_blocks` had 3.0% of the small job, and `memmove` 0.7%. Afterward, `memmove` has 0.8%. A switch in the large job showed 2,109 us against 2,129, which its noise does not resolve |
| `SCHED_BATCH` for a bound daemon | Large, 15,000/s: 1,563 us (1,530-1,577) against 1,621 (1,609-1,638), and 16.4 switches of the daemons against 18.6. Small, 10,000/s: 952 (886-995) against 1,023 (951-1,103) |
| All names of a directory that is unchanged for 60 s are cached | Large: 0.23 fewer requests per background call, and 1,563 us against 1,572 (1,547-1,608) |
| Huge pages for the heap that the caches take | Large, one trial: after a `MADV_COLLAPSE` in half of the daemons, their time fell from 0.977 to 0.949 of that of the others |
| New profiles | Not measured alone. The large job had 678 us of user time at 12,000/s without profiles |

**Like the [binding](cpu-binding.md), `SCHED_BATCH` mainly helps many daemons on one machine.** It had been rejected twice, because each request would wait for the time slice of
a renderer. It now applies only while the machine has more system than user time, and ends for 30 s when the waits average over 0.5 ms.

Caching those names had been rejected too, because it changed no count, and our first trial agreed. The asset directories are shared for 60 s after the
setup, and the kernel caches no name of a shared directory. A trial needs a longer warm-up than that.

## What failed

| Attempt | Result |
|---|---|
| The stand-in takes the arrival time of a command from `SO_TIMESTAMPNS`, and sleeps until one is due (`ed45e75`) | Large: 1,563 us against 1,553 without it. A create and unlink took 3.4 ms instead of 3.0, probably because commands in one read share the last timestamp |
| `SCHED_IDLE` for the daemons, so that Linux wakes their callers on their CPU | Small: 965 us (912-1,043), against 952 with `SCHED_BATCH` |

These alternated in one small run at 8,000/s without profiles, against 1,178 us (1,127-1,260). A large run at 17,000/s lost 3.5 cores to its host, fell behind, and resolved none of them.

| Attempt | Result, us |
|---|---|
| The daemon sleeps for 40 to 90 us before it waits for events | 1,324 (1,207-1,362) |
| `TCP_QUICKACK` off before each read from a peer, so that the reply carries the acknowledgement | 1,205 (1,153-1,299) |
| Reno instead of BBR | 1,211 (1,109-1,251) |
| One spare buffer of each size up to 128 KiB in front of `malloc` | 1,188 (1,132-1,251) |
| `SCHED_BATCH` for the stand-in too | 1,242 (1,097-1,247) |

Rejected without a trial:

- **io_uring for the loop.** Entering the kernel is about 1% of the profile, and batching removes no wakeup.
- **Longer timeouts for directories.** They would also lengthen the stale names after the pause of a machine.
- **A cache that points into the scratch journal.** It would save one of two copies, which is at most 0.5%.

## Predictors

Each was switched off in turn, on 8 nodes with the default latencies. Rates are medians of 3 to 11 alternating runs of about 1 s on a busy machine.

| Predictor | Workload | With | Without | Gain |
|---|---|---:|---:|---:|
| `WalkPrefetcher` | `tar -c` of 640 files that another node wrote, files/s | 2,127 | 477 | 4.5 times |
| `ReadAhead` | Cold reads of 128 KiB, MiB/s | 274 | 108 | 2.5 times |
| `WriteContention` | Appends of 8 nodes to one file | 1,894 | 749 | 2.5 times |
| `LockHoldPolicy` | Creates beside a remote listing | 488 | 228 | 2.1 times |
| EX for the read of a read-modify-write | Two nodes take turns | 550 | 432 | 27% |
| EX for the lookup before an append | Four nodes reopen a log in turn | 313 | 251 | 25% |
| The release after a read-modify-write | Two nodes take turns, without injected latency | 1,874 | 1,526 | 23% |
| | The same with it, in two series | 569; 473 | 545; 496 | None |
| The downconversion after a first write | Scratch files that a second node opens | 141 | 124 | 14% |
| The release at the open of an empty file | The same | 145 | 135 | 7% |

Only the last one is below the threshold of 10%. It was kept all the same, because those files set the p99 of the main job.
