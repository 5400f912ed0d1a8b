# Polling for the next request

## Problem

Cold `ls -l`, `stat` over many names and cached reads make one FUSE request per call, at 75 to 110 us each.
Most of that is two wakeups of an idle vCPU: the daemon's and the caller's. We found the gain by accident,
while trying to make 4 KiB writes faster.

## Options

`bench small-write --duration 1s` on two nodes and an idle 32-core machine, in calls per second. Three
alternating runs, and two of the last row:

| The daemon | Writes that extend the file | Cached reads |
|---|---|---|
| Sleeps at once | 1,229-1,271 | 12,107-12,794 |
| Polls for 100 us after every event | 1,294-1,309 | 20,258-22,709 |
| Polls for 1 ms, which covers a disk command | 1,380-1,398 | 19,042-24,327 |

Neither is acceptable as it stands. A daemon of the main job wakes some thousand times per second at random
intervals, and a render node has no CPU time to spare. Polling through a disk command costs a whole core
for 11%.

`PollPolicy` polls for 75 us, and only when that is likely to succeed. A short wait adds one credit, a long
one costs 4, and a failed poll 64. Polling needs 256, so more than four waits in five must be short. Every
128 polls it reads the number of runnable threads, and stops if the others need more than half of the CPUs.
We did not try `sched_yield()` in the loop, because it can give a whole time slice to a renderer.

## Result

The 8-core machine, three alternating runs, per second. The two builds also differ by a few unrelated commits,
and the first one for `ls -l` is release 1.1.0.

| Workload | Without | With |
|---|---|---|
| Cached 4 KiB reads | 10,925-12,834 | 18,232-21,248 |
| `ls -l` of 100,000 files after a remount | 9,253-9,568 | 15,549-19,088 |
| 4 KiB writes, in which every second wait is long | 1,208-1,211 | 1,154-1,277 |
| `scratch-shared`, 8 nodes | 7,697-7,741 | 7,705-7,896 |
| `scratch-private`, 8 nodes with 4 threads, saturated | 48,592-49,738 | 42,996-47,728 |

In these runs it polled until there were more runnable threads than CPUs. The loss in the last row is why the
limit is now half of them. In 8 s of each of three runs of the main job on 64 nodes at 5,000 files/s, a counter that
reported every 100th poll of a daemon reported nothing.
