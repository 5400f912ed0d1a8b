# Capacity against 1.2.1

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
