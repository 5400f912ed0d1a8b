# Benchmarks of 1.2

## Release 1.2.1

Release 1.2.0 and commit `5271858` alternated on a 32-core virtual machine (AMD EPYC) with
`scripts/measure-farm.sh ROLLFS OUTPUT --rate 5000 --duration 40s`, which includes the start of a new cluster. Each cell has the three
runs. None had a failed call or wrong data, and each `fsck` was clean. The capacity of 1.2.1 has not been measured.

| Measure | 1.2.0 | 1.2.1 |
|---|---|---|
| [Steal](#method), % | 11, 10, 0 | 9, 1, 35 |
| Scratch files/s | 4,969, 4,914, 4,934 | 4,966, 4,951, **2,079** |
| Scratch p50, ms | 4.4, 2.7, 1.5 | 5.6, 3.5, 8,782 |
| Scratch p99, ms | 2,261, 82, 66 | 129, 190, 27,787 |
| Durable disk writes/s | 9,048, 9,503, 8,647 | 32,053, 31,314, 17,026 |

All other figures on this page are from before 1.2.1.

## Release 1.2.0

| Measure | Target | 1.2, median and range of three runs | 1.1.1 |
|---|---|---|---|
| Scratch capacity, files/s | 30,000, and twice 1.1.1 | **Missed:** 18,750 (12,750-21,000), or 1.5 times | 12,431 (8,625-12,750) |
| Scratch p99 at 5,000 files/s, ms | 6 | **Missed:** 9.0 (8.0-31.2) | 16.3-17.7 |
| Scratch p99 of a new cluster, ms | 25 in the first 5 s | **Missed:** 122 (102-934) in the first 45 s | 270-745 |
| Size of the image | Under 50 GB | Met: 29-30 GiB | 26 GiB |

The two p99 rows are from [an earlier commit of 1.2](#main-job-at-5000-scratch-filess).

## Method

Version 1.2 is commit `39bb87c`, and release 1.1.1 is `ca00f7a`. Later changes, among them those of large writes (`0a1c635`) and of the
reclaim of orphans (`4af1192`), are not covered.

Six runs alternated on an otherwise idle 32-core virtual machine (AMD EPYC, Linux 6.18.44).
Its host was shared: *steal* is the time that the vCPUs waited for the host, as a share of 32 times the run's duration.
Each version, built with `make build`, ran its own cluster, with 0.5 ms of disk latency, a network round
trip of 0.2 ms, the image on tmpfs and the disk stand-in at nice -10. The load generator of 1.2 served both:

```
rollfs cluster up /dev/shm/farm --nodes 64 --size 200T -o cache_size=256M
disk_pid=$(cut -d ' ' -f 1 /dev/shm/farm/run/disk.pid)
renice -n -10 -g "$disk_pid"
echo -10 >"/proc/$disk_pid/autogroup"
rollfs bench farm --mounts "$(seq -s, -f /dev/shm/farm/mnt/%g 0 63)" --find-capacity \
  --rate 12000 --duration 300s --warm-up 45s --trial-duration 6s --keep-files --json
rollfs cluster down /dev/shm/farm
rollfs cluster fsck /dev/shm/farm
```

**The searches differed.** Release 1.1.1 ran with `--rate 6000 --duration 30s`: its warm-up and search began at half the rate, and its
final trials lasted 30 s, against 300 s for 1.2.

For one version, a script runs these steps. It passes its options to `bench farm` and also prints the size
of the image. `NODES` overrides the number of nodes.

```
scripts/measure-farm.sh build/release/rollfs /tmp/farm-result --find-capacity --warm-up 45s --duration 300s
```

## Scratch capacity

At the capacity of 1.2, the scratch p99 was 8 to 15 ms and the background p99 5 to 7 ms. No run had a failed call or wrong data,
and `fsck` found every volume clean. The [journal](capacity-1.2.md) has each run, its trials and its counters.

- The worst run of 1.2 only equals the best of 1.1.1. It had a steal of 4.9%, against at most 0.6% in the others, and its first final trial,
  at 15,000 files/s, had a p99 of 6 s.
- **The ratio is approximate.** A failed final trial lowers a result by 15%, which also happened in the two better runs of 1.1.1.
  The medians of the highest rates that passed for 6 s have a ratio of 1.3.
- **Part of the gain needs many daemons on one machine**, since it comes from [binding each to a CPU](cpu-binding.md).
- Release 1.1.1 had a lower median in [an earlier series](capacity-1.2.md#first-series-24b6770), so compare only the runs of one series.

## Main job at 5,000 scratch files/s

These are **trials of 10 s on the earlier commit `24b6770`**: the first one after the warm-up in each complete run of
[its series](capacity-1.2.md#first-series-24b6770). Latencies are in ms.

| Version | Scratch p50 | p99.9 | Background p99 |
|---|---|---|---|
| 1.2, median and range of three | 1.98 (1.70-3.65) | 12.7 (10.8-71.7) | 5.2 (4.9-16.9) |
| 1.1.1, range of two | 2.75 | 52.7-56.8 | 10.0-10.1 |

The highest figures of 1.2 are from a run with a steal of 4.3%. The repetition of that trial had a p99 of 14.9 ms.
The figures need spare CPUs: arrivals are open-loop, so they queue on an overloaded machine.

## Other workloads

`scripts/measure-workloads.sh` alternated three times between 1.1.1 and `7f79fca` on a shared 8-core virtual machine with Linux 7.3.
The targets are those for 32 cores. Cells are the median and the range.

| Measure | Target | 1.2 | 1.1.1 |
|---|---|---|---|
| Sequential read, MiB/s | 1,430 | 1,877 (1,609-2,592) | 1,363 (1,122-1,463) |
| Sequential write | 572 | 605 (549-743) | 662 (627-682) |
| Read with 8 threads | 2,860 | 3,000 (2,938-3,018) | 1,570 (1,512-1,698) |
| Write with 8 threads | 1,907 | 2,249 (2,054-2,326) | 1,233 (1,113-1,585) |
| 4 KiB writes/s | No less | 1,235 (1,070-1,241) | 1,113 (1,022-1,241) |
| 4 KiB reads/s | | **20,281** (12,902-27,432) | 31,915 (30,086-32,602) |
| Appends/s to one file from 64 nodes | No less | **Missed:** 16,553 (13,452-20,665) | 23,216 (20,824-24,058) |
| The same while all nodes read it | 2,000 | 6,447 (3,654-6,502) | 4,118 (550-4,937) |
| Cold listing with attributes, entries/s | 50,000 | **Missed:** 14,717 (11,571-15,105) | 10,722 (10,416-12,756) |
