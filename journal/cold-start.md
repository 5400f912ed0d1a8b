# The first seconds of a new cluster

## Problem

At 5,000 files/s on 64 nodes, the scratch p99 of the first 5 s was 246 to 328 ms, against a target of 25 ms. About 60 s after the setup, a burst of 50,000 disk reads per second failed trials.

## Causes

A temporary patch logged the counters and probes of each daemon every second, with the long waits. Hardly any request waits for 15 ms in a daemon, and no function stands out
in the profile; clearing new pages takes 2.3%. The work of 64 cold caches saturates the CPUs, and callers queue in the kernel.

| Work | Evidence |
|---|---|
| The asset directories stay shared for 60 s, so each node locks and reads about 3,000 buckets singly. It reads them again when the sharing ends | 395,000 bucket messages and 220,000 reads in 5 s |
| Each node loads 200 directories of the asset paths, with four locks and three reads each | 10,000 loads in the first second |
| The first reader of a range makes its writer lower 64 locks at as many masters | Up to 40,000 releases, by calculation |
| Each node loads 200 job directories, with seven locks each | About 1,000 loads per second after the first |

## Changes

| Change | Own effect on the counts |
|---|---|
| The last writer of a directory with 32 buckets ends its sharing after 1 s without a change | About 30,000 bucket messages in 5 s. In a run of 75 s, reads stay at 5,000 to 5,700 per second around second 60 |
| One command reads buckets in adjacent records | Under 32 reads for 128 buckets in the simulator |
| A lookup in an old directory tries the range first | 5,400 open lock messages in the third second instead of 22,600 |
| Ranges imply the index and name locks of directories, and their read includes indexes and small buckets | 7,000 index messages in the first second instead of 20,000 |
| The releases of a yielding writer are deferred | Not measured alone |
| A directory's age comes from its change time | The kernel caches the names of assets from 10 s after the setup instead of 120 s. A scratch file with its four background calls takes 6.3 LOOKUPs instead of 7.6 |

The first write to a directory now takes its range first, which is one more round trip. A lost reader of a range also blocks that write until its recovery.

## Result

**The target is missed.** 64 nodes on 32 idle cores, Linux 6.18, `PROFILE=none`, `bench farm --rate 5000 --duration 5s`. The builds with changes also had the logging patch.

| Build | Scratch p99, ms | Background p99, ms |
|---|---|---|
| `57afd4d` | 336; 352; 438 | 844; 406; 360 |
| Without the deferred releases, alternating with the first row | 156; 141; 156 | 122; 131; 116 |
| `5d1c23e`, on a host that withheld 40 to 240 CPU seconds per run | 1,851; 303; 205 | 3,146; 199; 126 |
| `5929a3e`, on a host that withheld 20, 26 and 1,195 CPU seconds | 365; 170; 4,391 | 762; 127; 3,867 |

So the last two builds show no further gain. The demo ran once, within the last of those runs, and fell behind by 16 s. It has no valid measurement.

A background call still takes about three requests. OPEN, FLUSH and RELEASE are half of them, and none can be omitted.

## What failed or remains

- Any node could end the sharing at first, by comparing the directory's time with its clock. In the simulator, a node whose clock was ahead did so under a busy writer.
- Ranges gain little for the job directories, which become shared one by one and take their range back each time.
- Mirror updates are about a third of the messages of the first second. A bound for a range of locks is sent as 128 entries, for each type of lock.
- Peer connections were suspected, but the setup already makes each node use every master. Their handshakes were not counted.
