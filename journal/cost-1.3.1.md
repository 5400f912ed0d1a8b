# The cost of the fixes in 1.3.1

Release 1.3.0 and commit `745ac3b5` alternated three times on one otherwise idle virtual machine with 32 cores, each from `make build`.
The optimization profiles are still those of 1.3.0.

```sh
scripts/measure-farm.sh ROLLFS OUTPUT --rate 5000 --warm-up 10s --duration 30s
dd if=/dev/zero of=MOUNTPOINT/file bs=4k count=3000    # on a local cluster of 2 nodes
```

| Measure, in the order of the runs | 1.3.0 | `745ac3b5` |
|---|---|---|
| Scratch p99 at 5,000 files/s on 64 nodes, ms | 14.6, 35.8, 16.0 | 54.3, 10.8, 10.6 |
| Append p99, ms | 14.0, 28.2, 13.1 | 51.2, 13.4, 13.6 |
| Frame p50, ms | 283, 178, 162 | 344, 324, 270 |
| Writes of 4 KiB per second, one thread | 1,465, 1,449, 1,399 | 774, 770, 764 |

Every run held the rate without an error. Each version missed the p99 of 25 ms once, in the run in which its CPUs waited
longest for the host (30 s, against 2 to 16 s). An earlier series with `17daa56b` gave 13.6, 16.0 and 9.2 ms for 1.3.0, against 10.5, 10.2 and 11.0 ms.

A later series compared `ed53a37e`, with the fixes of quotas, late writes and lost stores, in the same way. Every run held the rate without an error, and each `fsck` was clean.

| Measure, in the order of the runs | 1.3.0 | `ed53a37e` |
|---|---|---|
| Scratch p99, ms | 14.1, 9.0, 8.6 | 9.2, 10.1, 10.2 |
| Frame p50, ms | 295, 199, 186 | 270, 303, 287 |
| Disk commands per scratch file | 7.4, 8.0, 8.0 | 8.6, 8.7, 9.0 |
| CPU time of the daemons per scratch file, us | 1,696, 1,515, 1,406 | 1,527, 1,699, 1,637 |

A third series compared `0acc49a1`, with the fixes of split calls, lost stores and freezes. Every run met the criteria of the rate, with a p99 of at most 25 ms and no error.
The host kept the CPUs waiting for 3 to 214 s per run.

| Measure, in the order of the runs | 1.3.0 | `0acc49a1` |
|---|---|---|
| Longest call, ms | 103, 43, 46 | 49, 28, 194 |
| CPU time of the daemons per scratch file, us | 1,969, 1,594, 1,550 | 1,699, 1,590, 2,304 |

The total cost is that of `303f9bd6`. Every run met the criteria at 5,000 files/s without an error, and each `fsck` was clean. The capacity is from the [search of the benchmarks](../docs/benchmarks.md#capacity),
but each version ran its own load generator. The host kept the CPUs waiting for 161, 102 and 19 s in the runs of 1.3.0, and for 8, 30 and 38 s in the others, which can favor those.

| Measure, in the order of the runs | 1.3.0 | `303f9bd6` |
|---|---|---|
| Scratch p99 at 5,000 files/s, ms | 15.4, 9.6, 8.6 | 10.4, 13.3, 10.1 |
| Capacity for 30 s, files/s | 10,747, 14,375, 15,938 | 15,000, 14,375, 12,188 |
| Writes of 4 KiB per second, one thread | 1,421, 1,383, 1,433 | 756, 757, 722 |

Three runs resolve no difference in the first two, and do not rule out a loss of 15% of the capacity.

Small writes pay for the [order of data and log entry](bugs/two_damaged_sectors_undo_write.md), which adds a round trip. That cause is
counted, not measured by itself.
