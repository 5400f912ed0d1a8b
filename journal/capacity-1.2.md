# The scratch capacity of 1.2 against 1.1.1

Each series has six searches that alternate between release 1.1.1 (`ca00f7a`) and a commit of 1.2. No run was repeated or dropped.

## Second series: `39bb87c`

[Benchmarks](benchmarks-1.2.md#method) has the method and the machine. **The final trials of 1.1.1 lasted 30 s, and those of 1.2 300 s.** The
warm-up and the search began at 6,000 files/s for 1.1.1, and at 12,000 for 1.2. No run reached its timeout of 270 or 830 s.

| Run | Version | Capacity, files/s | Highest rate that passed for 6 s | Longest call of the final trial, ms | Its frame p99, ms | Image, GiB | Duration, s | Steal |
|---:|---|---:|---:|---:|---:|---:|---:|---:|
| 1 | 1.1.1 | 8,625 | 8,625 | 227 | 1,655 | 26 | 172 | 0.56% |
| 2 | 1.2 | 18,750 | 18,750 | 357 | 1,262 | 29 | 455 | 0.14% |
| 3 | 1.1.1 | 12,431 | 14,625 | 67 | 1,278 | 26 | 245 | 0.05% |
| 4 | 1.2 | 21,000 | 21,000 | 102 | 1,065 | 29 | 443 | 0.03% |
| 5 | 1.1.1 | 12,750 | 15,000 | 38 | 1,196 | 26 | 239 | 0.02% |
| 6 | 1.2 | 12,750 | 15,000 | 139 | 909 | 30 | 783 | 4.88% |

**Both targets are missed:** the median is 18,750 files/s instead of 30,000, and 1.51 times that of 1.1.1 instead of twice.

- No run reported a failed call, wrong data or a growing orphan backlog. `fsck` found all six volumes clean.
- Runs 3, 5 and 6 failed their first final trial, which lowered their results by 15%. That raises the ratio of the medians, which is 1.28 for
  the trials of 6 s. The shorter final trials of 1.1.1 do not show that its rates hold for 5 minutes.
- Runs 2 and 4 had a p99 of only 15 and 13 ms for 300 s, so the trials of 6 s may have bounded them too low. No higher rate ran for 300 s.
- In run 6, two consecutive trials at 15,000 files/s had a p99 of 1,277 and 10 ms, and the trial of 300 s one of 6 s. The steal is the probable
  cause, but we have only its total for the run. The run counts in every median.
- Run 1 was overloaded at 12,000 files/s, which runs 3 and 5 passed at the second attempt. We did not isolate the cause.
- Every warm-up failed the criteria. That of 1.2, at 12,000 files/s, had a p99 of 356, 389 and 3,014 ms. No trial ran at 5,000 files/s.
- Part of the gain comes from [CPU binding](cpu-binding.md), and needs many daemons on one machine. This series does not separate that part.

### Counters

These are sums over all daemons per second, in the second half of each final trial. They include the background load and the
frames. Release 1.1.1 reports only the first three. Counters below 1 per second were not recorded.

| Counter | Run 1, 1.1.1 | Run 3, 1.1.1 | Run 5, 1.1.1 | Run 6, 1.2 | Run 2, 1.2 | Run 4, 1.2 |
|---|---:|---:|---:|---:|---:|---:|
| At files/s | 8,625 | 12,431 | 12,750 | 12,750 | 18,750 | 21,000 |
| User time, cores | 5.9 | 6.6 | 6.5 | 3.6 | 4.9 | 4.9 |
| System time, cores | 8.4 | 9.4 | 9.3 | 8.8 | 11.6 | 11.9 |
| Lock messages | 56,312 | 70,725 | 72,375 | 60,803 | 88,134 | 98,125 |
| `lock_messages.name` | | | | 40,907 | 60,070 | 67,272 |
| `lock_messages.inode` | | | | 9,702 | 13,744 | 15,138 |
| `lock_messages.open` | | | | 4,575 | 6,741 | 7,479 |
| `lock_messages.inode_watch` | | | | 1,919 | 2,829 | 3,151 |
| `lock_messages.directory_times` | | | | 193 | 216 | 191 |
| `lock_messages.bucket` | | | | 129 | 135 | 146 |
| `lock_messages.range` | | | | 18 | 44 | 41 |
| `lock_messages.group` | | | | 25 | 29 | 24 |
| `lock_messages.execution` | | | | Below 1 | 1 | 2 |
| Peer messages | | | | 63,365 | 91,617 | 101,931 |
| Disk commands | | | | 16,223 | 18,201 | 17,824 |
| `disk_commands.durable_write` | | | | 11,728 | 13,450 | 13,375 |
| `disk_commands.read` | | | | 4,495 | 4,751 | 4,449 |
| FUSE requests | | | | 204,403 | 265,244 | 290,414 |
| Context switches | | | | 229,480 | 299,534 | 328,737 |
| Loop iterations | | | | 239,485 | 311,208 | 341,251 |
| Coroutine frames | | | | 645,361 | 802,843 | 854,619 |
| `malloc` calls | | | | 32,175 | 41,912 | 44,347 |

At 12,750 files/s, 1.2 took 55% of the user time of 1.1.1. A linear extrapolation gives about 3 cores at 10,000 files/s, against a budget of 2.5.

### Trials

These are all trials in order, with latencies in ms, truncated to four digits. The trial of 45 s is the warm-up, and the bold rate is the capacity.

| Run | Files/s | Seconds | Passed | Scratch p50 | p99 | Background p99 |
|---|---:|---:|---|---:|---:|---:|
| 1, 1.1.1 | 6,000 | 45 | No | 3.968 | 421.8 | 119.8 |
| | 6,000 | 6 | Yes | 3.168 | 16.64 | 8.704 |
| | 12,000 | 6 | No | 565.2 | 1,540 | 44.54 |
| | 12,000 | 6 | No | 155.6 | 958.4 | 35.84 |
| | 9,000 | 6 | No | 6.400 | 42.49 | 18.43 |
| | 9,000 | 6 | No | 5.440 | 34.81 | 15.36 |
| | 7,500 | 6 | Yes | 3.424 | 17.92 | 8.960 |
| | 8,250 | 6 | Yes | 3.616 | 20.22 | 9.600 |
| | 8,625 | 6 | Yes | 3.936 | 22.27 | 10.75 |
| | **8,625** | 30 | Yes | 4.224 | 24.83 | 11.26 |
| 2, 1.2 | 12,000 | 45 | No | 2.368 | 356.3 | 113.6 |
| | 12,000 | 6 | Yes | 2.240 | 9.472 | 5.440 |
| | 24,000 | 6 | No | 11.52 | 729.0 | 29.18 |
| | 24,000 | 6 | No | 21.76 | 512.0 | 23.29 |
| | 18,000 | 6 | Yes | 3.104 | 21.76 | 9.984 |
| | 21,000 | 6 | No | 5.184 | 101.3 | 18.68 |
| | 21,000 | 6 | No | 4.672 | 57.34 | 17.66 |
| | 19,500 | 6 | No | 3.776 | 40.44 | 13.05 |
| | 19,500 | 6 | No | 3.584 | 26.88 | 11.52 |
| | 18,750 | 6 | No | 3.456 | 26.11 | 11.13 |
| | 18,750 | 6 | Yes | 3.200 | 21.76 | 9.728 |
| | **18,750** | 300 | Yes | 2.560 | 15.48 | 7.232 |
| 3, 1.1.1 | 6,000 | 45 | No | 3.008 | 249.8 | 73.72 |
| | 6,000 | 6 | Yes | 2.464 | 11.77 | 6.272 |
| | 12,000 | 6 | No | 6.592 | 82.94 | 26.88 |
| | 12,000 | 6 | Yes | 4.224 | 20.73 | 9.856 |
| | 24,000 | 6 | No | 1,933 | 3,080 | 22.01 |
| | 24,000 | 6 | No | 1,916 | 3,145 | 22.52 |
| | 18,000 | 6 | No | 540.6 | 1,392 | 22.01 |
| | 18,000 | 6 | No | 442.3 | 1,212 | 22.01 |
| | 15,000 | 6 | No | 6.144 | 34.81 | 12.80 |
| | 15,000 | 6 | No | 11.39 | 151.5 | 18.68 |
| | 13,500 | 6 | No | 4.928 | 25.34 | 10.75 |
| | 13,500 | 6 | Yes | 3.968 | 18.94 | 8.704 |
| | 14,250 | 6 | Yes | 4.864 | 24.32 | 10.36 |
| | 14,625 | 6 | Yes | 4.544 | 23.55 | 9.728 |
| | 14,625 | 30 | No | 5.696 | 34.81 | 12.41 |
| | **12,431** | 30 | Yes | 3.552 | 16.89 | 7.808 |
| 4, 1.2 | 12,000 | 45 | No | 2.080 | 389.1 | 99.32 |
| | 12,000 | 6 | Yes | 1.680 | 7.680 | 4.672 |
| | 24,000 | 6 | No | 5.120 | 262.1 | 21.50 |
| | 24,000 | 6 | No | 6.720 | 159.7 | 18.94 |
| | 18,000 | 6 | Yes | 2.528 | 13.18 | 6.720 |
| | 21,000 | 6 | Yes | 3.264 | 20.22 | 9.216 |
| | 22,500 | 6 | No | 4.032 | 53.76 | 13.44 |
| | 22,500 | 6 | No | 6.208 | 219.1 | 18.68 |
| | 21,750 | 6 | No | 4.032 | 45.05 | 13.05 |
| | 21,750 | 6 | No | 3.520 | 35.84 | 11.64 |
| | **21,000** | 300 | Yes | 2.528 | 13.44 | 6.592 |
| 5, 1.1.1 | 6,000 | 45 | No | 2.336 | 89.08 | 29.44 |
| | 6,000 | 6 | Yes | 2.080 | 10.62 | 5.888 |
| | 12,000 | 6 | No | 3.680 | 27.90 | 13.56 |
| | 12,000 | 6 | Yes | 3.456 | 16.64 | 8.192 |
| | 24,000 | 6 | No | 1,409 | 2,588 | 19.45 |
| | 24,000 | 6 | No | 1,622 | 2,850 | 21.24 |
| | 18,000 | 6 | No | 176.1 | 745.4 | 19.96 |
| | 18,000 | 6 | No | 30.46 | 540.6 | 19.20 |
| | 15,000 | 6 | Yes | 4.864 | 24.32 | 10.24 |
| | 16,500 | 6 | No | 6.912 | 45.56 | 13.05 |
| | 16,500 | 6 | No | 5.184 | 28.67 | 10.75 |
| | 15,750 | 6 | No | 5.760 | 45.05 | 13.18 |
| | 15,750 | 6 | No | 8.064 | 68.60 | 14.84 |
| | 15,000 | 30 | No | 5.504 | 30.46 | 11.64 |
| | **12,750** | 30 | Yes | 3.456 | 16.64 | 7.744 |
| 6, 1.2 | 12,000 | 45 | No | 9.600 | 3,014 | 145.4 |
| | 12,000 | 6 | Yes | 1.968 | 17.40 | 7.552 |
| | 24,000 | 6 | No | 2,785 | 5,963 | 147.4 |
| | 24,000 | 6 | No | 1,671 | 3,506 | 54.78 |
| | 18,000 | 6 | No | 2.400 | 182.2 | 13.05 |
| | 18,000 | 6 | No | 1,294 | 3,768 | 66.56 |
| | 15,000 | 6 | No | 47.10 | 1,277 | 43.52 |
| | 15,000 | 6 | Yes | 2.144 | 9.728 | 5.568 |
| | 16,500 | 6 | No | 16.25 | 1,409 | 34.30 |
| | 16,500 | 6 | No | 581.6 | 2,621 | 48.12 |
| | 15,750 | 6 | No | 9.728 | 1,064 | 28.16 |
| | 15,750 | 6 | No | 3.232 | 311.2 | 17.92 |
| | 15,000 | 300 | No | 2.656 | 6,094 | 26.36 |
| | **12,750** | 300 | Yes | 1.872 | 8.320 | 4.928 |

## First series: `24b6770`

Both versions ran with `--rate 5000 --trial-duration 10s --duration 30s` and a timeout of 290 s, on another 32-core virtual machine (AMD EPYC
family 25, Linux 6.18.44). **The final trials lasted 30 s instead of 300 s.**

The median of 1.2 is 1.15 times the capacity of 1.1.1. **Its range includes that capacity, so these runs do not establish a gain.**
The latencies are from the final trials:

| Run | Version | Capacity, files/s | Scratch p99, ms | Background p99, ms | Steal |
|---:|---|---:|---:|---:|---:|
| 1 | 1.1.1 | 9,688 | 17.2 | 8.2 | 0.5% |
| 2 | 1.2 | 11,156 | 17.4 | 8.3 | 0.2% |
| 3 | 1.1.1 | None: timeout | | | 0.3% |
| 4 | 1.2 | 7,188 | 14.5 | 7.1 | 4.3% |
| 5 | 1.1.1 | 9,688 | 17.2 | 8.1 | 0.3% |
| 6 | 1.2 | 13,750 | 20.2 | 9.2 | 0.2% |

- The five complete runs reported no failed call and no wrong data. `fsck` found all six volumes clean.
- Run 2 missed 13,125 files/s by 0.6 ms in its first final trial, which lowered its result by 15%.
- Run 4 had the most steal and probably understates 1.2. It counts in every median.
- An [earlier series](benchmarks-1.1.md#scratch-capacity) measured 11,563 files/s for 300 s, and a p99 of 11.6 ms at 5,000 files/s,
  shortly before 1.1.1. Both are better than 1.1.1 here, so compare only the runs of one series.
- Runs 2 and 6 passed at 12,500 files/s with a p99 of 15 ms, and had a p99 of about 3 s at 20,000. Run 4, with a steal of 4.3%, was
  below both complete runs of 1.1.1.
- The first trial at 10,000 files/s failed in all five complete runs, and its repetition passed in runs 2 and 6. We did not isolate the cause.
- Both searches of 1.1.1 failed twice at 10,000 files/s, once by only 0.6 ms, and passed every later trial with a p99 of at most 20.2 ms.
  That early failure probably bounded them too low, which favours 1.2.
- Run 3, of 1.1.1, did not finish in 290 s. Its last progress line, at second 30 of a trial, showed no scratch file and one background
  call per second, and no error. That trial ended with a scratch p99 of 38 s, and with 105,469 scratch and 400,757 background
  arrivals that never started. The cluster then stopped normally, and `fsck` was clean. The measuring script did not keep the earlier
  trials or the logs, so the rate and the cause are unknown, and so is whether 1.2 can fail in the same way.

### Counters

These are sums over all daemons per second, in the second half of each final trial. They include the background load and the
frames. Release 1.1.1 reports only the first three.

| Counter | Run 1, 1.1.1 | Run 5, 1.1.1 | Run 4, 1.2 | Run 2, 1.2 | Run 6, 1.2 |
|---|---:|---:|---:|---:|---:|
| At files/s | 9,688 | 9,688 | 7,188 | 11,156 | 13,750 |
| User time, cores | 5.9 | 5.9 | 4.6 | 6.1 | 6.3 |
| System time, cores | 8.1 | 8.0 | 6.7 | 8.7 | 9.7 |
| Lock messages | 60,121 | 59,195 | 37,539 | 55,664 | 68,585 |
| Peer messages | | | 39,255 | 57,998 | 71,341 |
| Disk commands | | | 15,331 | 16,676 | 17,840 |
| FUSE requests | | | 145,110 | 187,413 | 215,425 |
| Context switches | | | 174,926 | 201,193 | 216,369 |
| Loop iterations | | | 172,923 | 208,422 | 228,597 |
| Coroutine frames | | | 572,538 | 710,239 | 806,937 |
| `malloc` calls | | | 341,412 | 430,850 | 501,316 |
| Threads created | | | 0 | 0 | 0 |

The budget of 2.5 cores of user time at 10,000 files/s is missed.

### Trials

These are all trials of the five complete runs in order, with latencies in ms. The trial of 45 s is the warm-up, and the bold rate is the capacity.

| Run | Files/s | Seconds | Passed | Scratch p50 | p99 | p99.9 | Background p99 |
|---|---:|---:|---|---:|---:|---:|---:|
| 1, 1.1.1 | 5,000 | 45 | No | 4.54 | 745.47 | 1,040.38 | 217.09 |
| | 5,000 | 10 | Yes | 2.75 | 17.66 | 52.74 | 10.11 |
| | 10,000 | 10 | No | 6.66 | 47.62 | 99.33 | 18.18 |
| | 10,000 | 10 | No | 5.95 | 41.98 | 130.05 | 17.41 |
| | 7,500 | 10 | Yes | 2.98 | 16.13 | 82.94 | 8.00 |
| | 8,750 | 10 | Yes | 3.62 | 19.71 | 60.42 | 9.60 |
| | 9,375 | 10 | Yes | 3.39 | 18.18 | 72.70 | 8.96 |
| | 9,688 | 10 | Yes | 3.55 | 20.22 | 73.73 | 9.34 |
| | **9,688** | 30 | Yes | 3.30 | 17.15 | 57.34 | 8.19 |
| 2, 1.2 | 5,000 | 45 | No | 1.92 | 121.86 | 364.54 | 37.89 |
| | 5,000 | 10 | Yes | 1.70 | 8.00 | 10.75 | 4.86 |
| | 10,000 | 10 | No | 3.20 | 37.38 | 94.21 | 15.49 |
| | 10,000 | 10 | Yes | 3.52 | 16.64 | 25.34 | 8.32 |
| | 20,000 | 10 | No | 2,031.62 | 3,375.10 | 3,670.02 | 27.65 |
| | 20,000 | 10 | No | 1,277.95 | 2,588.67 | 2,818.05 | 25.60 |
| | 15,000 | 10 | No | 5.95 | 36.35 | 65.02 | 12.93 |
| | 15,000 | 10 | No | 5.18 | 28.67 | 47.10 | 11.65 |
| | 12,500 | 10 | Yes | 3.33 | 14.98 | 22.78 | 7.30 |
| | 13,750 | 10 | No | 5.82 | 35.33 | 61.95 | 13.44 |
| | 13,750 | 10 | No | 6.34 | 38.91 | 65.02 | 13.95 |
| | 13,125 | 10 | Yes | 3.90 | 19.46 | 29.70 | 8.96 |
| | 13,125 | 30 | No | 4.29 | 25.60 | 99.33 | 10.62 |
| | **11,156** | 30 | Yes | 3.52 | 17.41 | 58.37 | 8.32 |
| 4, 1.2 | 5,000 | 45 | No | 6.08 | 933.89 | 1,228.80 | 194.56 |
| | 5,000 | 10 | No | 3.65 | 31.23 | 71.68 | 16.90 |
| | 5,000 | 10 | Yes | 2.72 | 14.85 | 24.06 | 7.94 |
| | 10,000 | 10 | No | 7.10 | 41.47 | 69.63 | 17.41 |
| | 10,000 | 10 | No | 8.83 | 80.90 | 153.60 | 21.76 |
| | 7,500 | 10 | No | 4.22 | 25.86 | 50.69 | 12.03 |
| | 7,500 | 10 | No | 7.23 | 54.78 | 108.54 | 20.74 |
| | 6,250 | 10 | Yes | 3.87 | 22.78 | 48.13 | 11.01 |
| | 6,875 | 10 | Yes | 2.82 | 16.38 | 52.22 | 8.06 |
| | 7,188 | 10 | Yes | 2.85 | 17.41 | 58.88 | 8.45 |
| | **7,188** | 30 | Yes | 2.62 | 14.46 | 38.40 | 7.10 |
| 5, 1.1.1 | 5,000 | 45 | No | 3.36 | 270.34 | 532.48 | 108.54 |
| | 5,000 | 10 | Yes | 2.75 | 16.26 | 56.83 | 9.98 |
| | 10,000 | 10 | No | 6.78 | 72.70 | 143.36 | 19.20 |
| | 10,000 | 10 | No | 4.86 | 25.60 | 39.94 | 12.29 |
| | 7,500 | 10 | Yes | 2.94 | 14.59 | 20.99 | 7.30 |
| | 8,750 | 10 | Yes | 3.20 | 15.62 | 21.50 | 7.68 |
| | 9,375 | 10 | Yes | 3.46 | 17.15 | 23.30 | 8.32 |
| | 9,688 | 10 | Yes | 3.52 | 17.92 | 26.88 | 8.58 |
| | **9,688** | 30 | Yes | 3.42 | 17.15 | 25.86 | 8.13 |
| 6, 1.2 | 5,000 | 45 | No | 2.24 | 102.40 | 299.01 | 48.13 |
| | 5,000 | 10 | Yes | 1.98 | 8.96 | 12.67 | 5.18 |
| | 10,000 | 10 | No | 3.97 | 69.63 | 133.12 | 21.25 |
| | 10,000 | 10 | Yes | 3.20 | 14.08 | 20.48 | 6.98 |
| | 20,000 | 10 | No | 1,622.02 | 2,949.12 | 3,473.41 | 25.09 |
| | 20,000 | 10 | No | 1,310.72 | 2,588.67 | 3,112.96 | 24.06 |
| | 15,000 | 10 | No | 6.40 | 46.08 | 84.99 | 14.72 |
| | 15,000 | 10 | No | 6.27 | 38.40 | 68.61 | 13.82 |
| | 12,500 | 10 | Yes | 3.36 | 14.72 | 21.50 | 7.23 |
| | 13,750 | 10 | Yes | 4.74 | 24.58 | 41.98 | 10.75 |
| | 14,375 | 10 | No | 4.99 | 25.60 | 39.94 | 10.62 |
| | 14,375 | 10 | No | 4.99 | 25.09 | 39.42 | 10.75 |
| | **13,750** | 30 | Yes | 4.22 | 20.22 | 31.23 | 9.22 |
