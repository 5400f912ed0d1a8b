# Scratch files in a backlog, and while a node is lost

## Problem

With exact directory times, the main job collapsed: 64 nodes completed 2,300 to 4,000 of 10,000 files/s with
idle CPUs, and sent two messages of the times lock per bucket request. A node that was lost stopped all others.

## Method

A temporary test ran the farm's scratch files in the simulator, as for the [cold start](directory-cold-start.md): 0.5 ms of
disk latency, a FIFO mutex per node and directory, 68 threads per node, and a random delay per FUSE request that stands
for a busy CPU. It has no CPU time. The kernel's lock is less fair than that mutex: an unlink usually overtakes the
queued creates, so real backlogs have fewer bucket conflicts.

## The feedback

1. Any stall queues an unlink behind the creators of its directory, for over 100 ms.
2. `ScratchPredictor` took that name for lasting, and with it the node's next creates.
3. A lasting change takes the times lock from all nodes, under the kernel's directory lock. That is three times slower, so
   the next unlinks were late too.

| Change | Effect |
|---|---|
| Only a write, `fsync` or `close` changes the prediction. A late unlink is that of a scratch file if other delayed unlinks overlapped its name | Ends the feedback |
| The first scratch time of a directory spreads with delays of 5 ms instead of 200 ms | Times published in the first second of 64 nodes at 30,000/s: 113 instead of 1,543, with the row above |
| The timeout of a new name grows from 50 to at most 800 ms while names expire before their unlink | By count from the code, two requests less per queued file |

| Files/s, and per file | Before | After |
|---|---|---|
| Simulated, 16 nodes, 0.7 ms per request, 9,000/s offered | 4,600; 5.4 messages of the times lock | 9,000; 0.04 |
| The same with 12,000/s offered | Not run | 9,350 |
| Real, 8 nodes on saturated CPUs, 24,000/s offered; one run each | 777; 7.1 of those messages, 11.2 requests, 3.3 writes | 3,208; 0.04, 8.7, 1.0 |
| Real, 8 nodes at 2,400/s: p99 of the first 10 s, under different host loads | 3,113 ms | 32 ms |

Four real nodes that just sustained 3,000/s completed 3,044/s of 10,000/s, so overload no longer lowers the throughput.

The p99 of a new cluster's first second is 19 ms for 64 simulated nodes at 5,000/s. At 30,000/s it fell from 107 to 83 ms:
the shared directory needs 120 ms for its two splits. 16 real nodes with a quarter of the job at 2,500/s had 16 ms in their first 5 s.

Rejected on paper: a longer fixed limit, which a longer stall exceeds; and taking a name for lasting once a
younger one overtakes it, which the kernel's lock allows at any time.

## A lost node

We expected the buckets of the lost node to stop the others. With 1 of 64 simulated nodes paused, the waits for buckets
ended after 0.3 to 0.5 s, when its shards moved. All 4,370 threads then waited for the times lock of 5 directories: a name
that the move had stalled was published, that request waited for the lost node's PR mode, and every permission check queued behind it.

- While a node is unreachable, a late unlink is that of a scratch file, and the timer publishes nothing.
- The timer's publication has a timeout, for the time before the node is a suspect.
- Any other lasting change withdraws its request for 8/9 of the time while a node is unreachable.

The rate fell to 0 until the eviction in 3 of 3 seeds. It is now at least 95% in each second after the loss, in 7 seeds at 12,000 and 24,000/s. The
worst quarter of a second had 40%. With 1 of 16 real nodes killed, the survivors kept their rate in both of two runs; before, one run of two had a second at half of it.

## What is left

- A bucket that the lost node held stops its directory on each node that hits it, until the recovery. Name locks would avoid that.
- A commit catches the other scratch names of its node, and each of those needs a commit before its first write. That affects 2, 6 and 14% of the
  files at 470/s per node with 0.15, 0.4 and 0.6 ms per request.
- A scratch file needs 8 FUSE requests: LOOKUP, CREATE, UNLINK, WRITE, READ, FLUSH, RELEASE and FORGET. The main job has 8.5 to 8.7,
  with the second node and the path walk, and 3.0 messages of bucket locks on 8 nodes.

Disabling the rule for late unlinks, the short first delay or the withdrawal each fails a test in `directory_times_test.cpp`.
