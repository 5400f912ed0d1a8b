# Shorter recoveries

## Problem

An isolated node stalled the others for 19 s: 15 s until its eviction, and then its lease. A node that was killed during a pause of the whole
disk added 3.4 s to that pause, because its held heartbeat looked new.

## An isolated node

| Option | Verdict |
|---|---|
| A timeout of 8 s, and the victim flags its heartbeat once it has dropped the kernel's caches, which skips its lease | Not built. It would take about 9 s, but safety would depend on the end of every invalidation, and a late caller can start a timeout after that |
| A timeout of 7 s, and the whole lease | Chosen: 10.5 to 10.9 s in 20 simulated runs |
| Tests of all links at once, and 4 s | Not built. Brief network faults would cost jobs their file locks |

The choice of the victims needs tests of all links, whose failures count after 2.5 s. They now start after 3 s instead of 5, except for a link to a
suspect: otherwise each paused node would make all members test all links.

The shorter timeout exposed an older fault. When one link timed out, every failure of 2.5 s evicted one of its ends. If a member had just paused and
only one peer had noticed, the tie could evict that healthy peer. The greedy cover now takes only members with a link that has timed out.

## Held heartbeats

We had recorded that no observer can date a held heartbeat. It can if each one has the writer's clock: if heartbeat k was seen at r, then m was issued
before r + 1.125 (t_m - t_k).

The hard part is a gap between two reads. The repetition of a lost command can restore an old heartbeat, and so hide later ones that have renewed the lease.

| Option | Verdict |
|---|---|
| One sector for each pending heartbeat | Not built. It changes the layout of every volume |
| An overtaking heartbeat gives a lease only until 0.75 s after a read that returns it | Chosen. It costs 8 reads per second while a heartbeat is lost, and needs no protocol feature |

The late copy of a *completed* heartbeat could still hide renewals. So the dates are used only for a member whose address also refuses connections.
A host that falls silent during a pause still adds its timeout.

| Stall of a read on real mounts, one run each | Before | After |
|---|---|---|
| A kill during a pause of 28 s | 31.4 s | 28.9 s |
| An isolation, and a pause of 20 s after 12 s | 36 s | Under 12 s |

Both have about 1 s of margin, so their tests run in the simulator: `DiskStallTest` and `IsolationTest`.

## A kill under load

One of 24 nodes on 12 cores was killed under the main job with `--scale 0.375`, once at 3,500 and once at 4,400 scratch files per second. The others
completed at least 98% of their operations in every second. The machine was busy, so the p99 exceeded 25 ms at both rates, and its capacity is unknown.
`scripts/measure-kill-under-load.sh` repeats that.

Calls waited for two shared logs that the dead node had locked, and for one of its pending names. A lookup of that name keeps the kernel's lock on
the directory, so it presumably delays the creates of its own node there.

## A restart with 100,000 open files

Each file queues a forced size update, and each of those polled its job every 200 ms, which took about half of the event loop. On saturated CPUs, a backoff
for queued jobs brought the first read from 13.8 s to 10.1 s. On less busy ones it takes 7.7 s, of which about 4 s are the wait for the old lease.
Restoring 2,048 references at once instead of 256 gained nothing.

The comparison of permissions had also taken a new reference to each file, which refreshed its size again. Both changes together brought the time
for reading all files from 103 s to 28 s. These are single runs.

## Not built

A shorter silence timeout during a recovery would save 2 s for each further coordinator that pauses, since its lease must end anyway. It would also
evict healthy members when the recovery itself saturates the CPUs.
