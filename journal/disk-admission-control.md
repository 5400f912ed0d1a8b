# Admission control at the disk

**Problem.** On separate machines, frames and assets filled the disk's link and the scratch p99 was 307 ms. With a tenth of the bandwidth, every lease
expired, and writes that were merely slow were repeated and quarantined. [The design](../docs/design/admission-control.md) describes the result.

**State.** The default target delay is 10 ms, which protects the leases in the simulation. The target of 0.8 ms, which small commits need, is built and tested but not the default.

## Where data waits

A queue in the device would be simplest. But log entries become durable in order, so a frame's blocks that wait there delay every later commit of the node, and a downconversion
waits for them. Data therefore waits in the filesystem, before its lock and its transaction. A window of commands cannot go below one per node, so the window is a rate.

## The model

`tests/disk/farm_model.cpp` has the real pacer and the real port queue, 0.6 ms of latency, and the main job's scratch commits and frames without data. Its unlimited
scratch p99 is 4.2 ms. Seed 1, 256 nodes, 15 to 30 s per figure:

| Design | 80% of the bandwidth: p99; use | A tenth: slowest heartbeat | 3 GB/s at twice the demand: p99 |
|---|---|---:|---:|
| No pacing | 98 ms; 98% | 485 ms | 198 ms |
| Baseline from common pauses ("Prototype the pacing of file data...") | 45 ms; 96% | 490 ms | |
| Minimum latency as the base, target 1.2 ms | 19 ms; 98% | 59 ms | 17 ms |
| The same, 0.5 ms | 10.5 ms; 96% | 32 ms | |
| 0.8 ms, with the foreign delay | 12 to 15 ms; 93 to 99% | 103 ms | 13 to 82 ms |
| 10 ms | 74, rising to 212 ms in a minute | 250 ms | 104, rising to 496 ms |
| 10 ms, less the rise of the base (default) | 72 to 75 ms; 100% | 151 ms | 75 to 119 ms |

With 1,000 nodes and 0.8 ms, the p99 at 80% is 14 to 24 ms. The model's reads have 4 MiB in flight per frame, so it understates the unpaced queue. Independent jitter of 3 ms
and a pause of the disk cost no bandwidth. A latency that rises to 50 ms costs a third of the next 5 s.

## Real nodes

`scripts/measure-disk-overload.py ROLLFS 0.8 0.1 --nodes 16 --scale 0.1 --rate 600 --duration 20`, with `cache_size=32M` and the quick build, on a machine that others kept busy.
One run each. The job needs 53 MB/s, so at 80% one transfer of 64 KiB takes 1.5 ms:

| Scratch p50; p99, ms | Unlimited | 80%, all of it used | A tenth |
|---|---|---|---|
| Unlimited window | 2.8; 12.7 | 8,100; 15,200 | 10,600; 18,900 |
| 10 ms (default) | 2.7; 12.5 | 400; 4,400 | 8,700; 14,700 |
| 0.8 ms, in a separate trial of 12 s | | 14; 108 | |

At a tenth, no lease expired, no view changed and the slowest second had 70 calls. This job is too small to expire leases without pacing, where that second had 30.
**The target of twice the unlimited p99 at 80% is missed,** also with 0.8 ms. The delay stayed at 5 to 10 ms while the windows were at their minimum, so data that is not paced
or short transfers fill the queue. That was not traced.

## Wrong guesses

- **Common pauses.** All nodes held their data for 20 ms at the same time of the wall clock, to measure the latency without it. One node that missed a pause raised
  the baseline of the others, which then missed theirs. Without synchronized clocks it did nothing.
- **A target proportional to the base latency,** as in PARDA, lets a standing queue raise both without bound. With a small fixed target the loop becomes unstable instead, and drains the queue.
- **Tolerating any delay that persists at a low rate.** With 256 saturating nodes the fair rate is low, so they raised each other's tolerance: a p99 of 275 ms. The tolerance
  now needs a queue that is often empty, or the smallest window. Without any, another tenant's bursts would starve the farm.
- **Samples alone are fast enough.** Three readers grew their read-ahead to 24 MiB within two samples, and the leases expired at 4 MiB/s. Read-ahead now follows the delivered rate.

## Why 0.8 ms is not the default

On 64 real nodes whose virtual machine lost a fifth to a half of its CPU time to its host, without any limit at the disk, one run each:

| Scratch files/s | Background p99: unpaced; 0.8 ms | MB/s: unpaced; 0.8 ms |
|---:|---|---|
| 5,000 | 0.15 s; 11.4 s | 500; 387 |
| 13,000 | 0.17 s; 13.2 s | 486; 363 |

Saturated CPUs alone did not do that: 12 nodes on 4 cores kept unlimited windows. A stand-in that shared one core with three busy loops did. Its delay is common to all
commands, like that of a queue, but it depends on their number, so pacing bytes does not lower it. A port with too few IOPS is probably alike. Streams on two nodes were 4 to 12% slower
with 0.8 ms in each of six figures, from one run whose repetitions differed by 15%.

## Left to do

- Tell a delay that pacing lowers from one that it does not, and make 0.8 ms the default. Measure both on separate machines, where the stand-in has its own CPUs.
- Trace the unpaced bytes at 80%, and repeat both limits with 64 nodes at full size.
- Sample each port of a striped stand-in. Pace stores through mappings, scrubs and checkpoints.
- Reads of assets wait with the frames: their p99 was seconds at 80% of the bandwidth.
- Block devices are paced by the same code, but were not run. There, a write that exceeds the kernel's command timeout still counts as repeated.
