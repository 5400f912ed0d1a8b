# The scratch capacity of 1.2 against 1.1.1

[Benchmarks](../docs/benchmarks.md#method) has the method, the machine and the steal of these six alternating searches, with
commit `24b6770` for 1.2 and `ca00f7a` for 1.1.1. **The final trials lasted 30 s instead of 300 s.** No run was repeated or dropped.

- 1.2 reached 11,156, 7,188 and 13,750 files/s, against a target of 30,000. Release 1.1.1 reached 9,688 twice.
- Runs 2 and 6 passed at 12,500 files/s with a p99 of 15 ms, and had a p99 of about 3 s at 20,000. Run 4, with a steal of 4.3%, was
  below both complete runs of 1.1.1.
- The first trial at 10,000 files/s failed in all five complete runs, and its repetition passed in runs 2 and 6. We did not isolate the cause.
- Both searches of 1.1.1 failed twice at 10,000 files/s, once by only 0.6 ms, and passed every later trial with a p99 of at most 20.2 ms.
  That early failure probably bounded them too low, which favours 1.2.
- Run 3, of 1.1.1, did not finish in 290 s. Its last progress line, at second 30 of a trial, showed no scratch file and one background
  call per second, and no error. That trial ended with a scratch p99 of 38 s, and with 105,469 scratch and 400,757 background
  arrivals that never started. The cluster then stopped normally, and `fsck` was clean. The measuring script did not keep the earlier
  trials or the logs, so the rate and the cause are unknown, and so is whether 1.2 can fail in the same way.

## Counters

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

## Trials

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
