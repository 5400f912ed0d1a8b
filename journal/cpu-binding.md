# CPU binding and wakeups

## Problem

Just above the [capacity](capacity-1.2.md), the latency of scratch files rose to seconds while a fifth of the CPUs was idle.
At 13,000 files/s, 23 to 27 of the 64 daemons and 220 to 270 threads of the load generator were waiting in run queues, beside 5 to 7 idle CPUs.

We infer two feedbacks; we did not trace the scheduler. Linux wakes the receiver of a message on the CPU of its sender, and
stops searching for an idle CPU as the machine fills, so the daemons gather on a few CPUs. Each delay then lengthens the
time between a create and its unlink, so more commits catch a scratch file: durable writes rose from 6,600/s at 5,000 files/s to 21,000/s at 12,000.

## Result

| Change | Own gain | Cost |
|---|---|---|
| `CpuBindingPolicy`: an event loop that waits in run queues for 5% of the time on a busy machine stays on one CPU | p99 at 15,000/s: 12 and 12 ms against 22 and 20. At 19,000/s: 647, 21 and 31 ms against 459. At 5,000/s: 6 and 9 ms against 7 and 8 | The first 5 s of a cluster had a p99 of 307 to 565 ms against 279 and 307, and a background p99 of 291 to 729 ms against 190. A thread wakes 5 times per second |
| One `timerfd` instead of a timeout per `epoll` call | System time of 12.0, 12.0, 12.2 and 12.1 cores against 12.6, 12.2, 12.6 and 13.1 | One descriptor per reactor |

**The target of 30,000 files/s is missed.** With bucket locks and both changes, the p99 was 21 and 23 ms at 19,000/s, and 30 and 23 ms at 20,000/s.

**Most of the gain needs many daemons on one machine.** These are three alternating runs of 1.5 s on 8 cores with Linux 7.3, in files/s:

| Workload | Unbound | With the policy |
|---|---|---|
| One caller beside 8 threads that compute | 1,276, 1,203, 3,547 | 1,170, 1,176, 4,581 |
| Eight callers beside them | 1,684, 2,051, 1,638 | 1,998, 2,224, 1,903 |
| `scratch-private`, 8 nodes with 4 threads | 29,121, 29,444, 29,107 | 29,427, 29,706, 28,911 |
| `scratch-shared`, 8 nodes | 4,674, 4,277, 5,053 | 5,124, 4,847, 5,596 |

A real-time task that took the CPU of a bound daemon delayed its calls once, by 450 ms. The daemon then stays unbound for 30 s.
[An earlier trial](capacity-profile.md#scheduling) of bound daemons showed no gain, in one run on another kind of machine.

## Method

The main job ran on 64 nodes and 32 cores (AMD EPYC family 25, Linux 6.18.44). A temporary patch switched each option in all daemons
between trials of 3 s. The figures above follow a warm-up of 43 s, on `078c670`. Those of the next table follow one of 15 to 19 s, on `4234fbc` at
13,000/s and on `f5a6538` at 17,000/s. The host's speed varied by a fifth within one run. One series had a steal of 10 cores, and serves only where it is named.

## Options

Each pair is the scratch p50 and p99 of one trial, in ms.

| Option | 13,000/s | 17,000/s | Verdict |
|---|---|---|---|
| Unchanged | 28-217, 303-844 in nine trials | 455, 1,032; 369, 918 | |
| Bound to one CPU | 3.3, 26; 2.9, 16 | 12, 233; 4.2, 32 | Chosen |
| Bound to 2 CPUs | 3.1, 17 | 36, 487; 26, 295 | |
| Bound to 8 and to 4 CPUs | 4.0, 22 | 96, 598 | |
| `ppoll` on the epoll descriptor, whose wakeup is not synchronous | | 203, 942; 50, 446 | Fills the idle CPUs, but the work costs more |
| `SCHED_BATCH` | 219, 786; 45, 360 | Bound too: 3.3, 20 | Saves 0.8 cores when bound, but each request would wait for the time slice of a renderer |
| A time slice of 0.1 ms | 125, 590; 31, 254 | Bound too: 8.2, 100 | No gain, also not beside threads that compute. Nor with 20 ms |
| Polling for 40 us after a reply | 128, 565; 139, 532 | | One more core of system time; two with `sched_yield` for 80 us |
| `FOPEN_NOFLUSH` | 28, 307 | | 6% more files in overload. A POSIX lock would [outlive `close`](file-locks.md#every-close-sends-flush-12), and the flag is fixed before anyone knows that a file is a scratch file |
| Acknowledging an idle link after 800 ms instead of 200 | 32, 315 | | 550 acknowledgements/s instead of 3,500, of 100,000 messages. No gain shown, and failures are noticed later |
| Sending a bucket release with the next message or tick | 23, 270 | | With the previous row, 9% of the messages share a batch instead of 3%, but callbacks rise from 0.3-0.4 to 0.5 per file |
| Reno instead of BBR | | | No gain shown in one run, which also gave the figures at 5,000, 15,000 and 20,000/s above |

Not built:

- **io_uring for the loop.** Entering system calls and polling `/dev/fuse` are about 2% of the profile; waking and switching are about 25%. FUSE over io_uring is off by default.
- **Omitting the two GETATTRs of the parent.** That needs a mount without `default_permissions`, on which the [blocking of a directory](late-callers.md) depends.

## Coalescing

**Built and removed.** The loop sleeps for a moment before it polls. A timer then wakes it on its own CPU, and the senders of events interrupt nobody. These are single trials of bound daemons, with the sleep always on:

| Sleep | 19,000/s: p50, p99 | 24,000/s: p50, p99 | Files/s completed | Background p99 | Iterations/s |
|---|---|---|---|---|---|
| None | 3.2, 21; 3.3, 31 | 22, 745; 68, 1,475 | 23,100; 20,200 | 24; 25 | 409,000; 381,000 |
| 20 to 120 us | 6.1, 209; 4.5, 30 | 13, 811 | 22,600 | 18 | 240,000 |
| 70 to 170 us | 4.8, 27; 4.8, 29 | 7.7, 319 | 22,600 | 13 | 199,000 |
| 120 to 220 us | | 8.1, 190 | 23,700 | 12 | 171,000 |
| 20 to 220 us | | 7.5, 139 | 23,900 | 13 | 183,000 |

It does not raise the capacity, because each sleep also lengthens the kernel's directory lock.
With a steal of 10 cores, it lowered the p99 of a new cluster from 3.8 and 3.8 s to 2.0 and 1.5 s.
In that series, bound daemons without it reached a background p99 of 20 s in a warm-up at 12,000/s.

Commit `2cd5273` sleeps for 20 to 220 us while the machine has 4 runnable threads per CPU and more system than user time.
It alternated with a build without it on 16 nodes and 8 cores, with bucket locks and `--scale 0.25`:

| | Without | With |
|---|---|---|
| Files/s completed of 4,500, 6,000 and 7,500 | 4,273, 4,528, 4,967 | 4,408, 4,970, 5,194 |
| Background p99, ms | 40, 48, 40 | 30, 35, 31 |
| `scratch-private` with 4 threads per node, files/s | 18,073, 15,258, 18,094 | 13,783, 14,247, 13,146 |

Programs that wait for each call also fill the run queues, and lose 7 to 27% for a gain of 3 to 10% in an overload.
