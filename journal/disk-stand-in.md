# The disk stand-in: threads, reissue and power loss

The server must not limit 64 clients (100,000 small commands/s, 2 GB/s), must fence exactly, and
must run unchanged on one thread in the simulator. All figures are from `disk_benchmark` with 64
clients on tmpfs, on a 32-core VM that compilers were using too (load average 15 to 230). Compare
only figures that were measured alternately.

## Fencing without waiting

Rejected on paper: one state thread that dispatches I/O to workers (two thread switches per
command), and per-initiator counts of running commands that a preemption waits for (wakeups across
threads, and a preemption that waits out a pause).

Chosen: a command waits out its injected latency in the queue of its connection, then executes
atomically under a shared lock. A preemption, login or power loss takes the lock exclusively and
marks the queued commands. It prefers writers, since `std::shared_mutex` would starve a preemption
under load. The price: all I/O stops while the reservation file is synced.

One thread did 125,000 writes/s of 4 KiB but only 1.0 to 1.2 GB/s. Eight did 365,000/s and 3.1 to
4.3 GB/s.

## Heartbeats behind bulk data

Wrong guess: a separate connection for small commands is enough. It shared a thread with bulk
connections, and a heartbeat took up to 1.3 s against a lease of 3 s. Now the login happens on the
accepting thread, and the socket moves to a thread of its lane. Maximum heartbeat latency in three
alternating runs (the second row also has round-robin assignment and the `mallopt` change):

| Threads | 1 MiB reads | 4 MiB reads, full window |
|---|---|---|
| Shared (a559837) | 142, 194, 367 ms | 402, 381, 1,318 ms |
| Per lane | 6, 13, 38 ms | 16, 153, 126 ms |

## Allocation of bulk buffers

glibc returns freed megabyte buffers to the kernel. Three `mallopt` calls prevent that. Their gain
alone, in GB/s over three alternating runs:

| | 1 MiB writes | 1 MiB reads |
|---|---|---|
| Default | 1.2, 1.1, 8.5 | 1.0, 0.9, 4.7 |
| `mallopt` | 1.3, 2.4, 10.8 | 1.6, 2.8, 10.9 |

A client that reads in bulk allocates in the same way, and probably gains too.

## Reissued commands

Reservation changes are not idempotent. A repeated preemption reports a conflict, and a repeated
registration would readmit a node that was fenced in between. Reading the keys after a reconnection
cannot tell "never registered" from "registered, then preempted". So the server persists the last
successful request identifier of each initiator, also after its registration ends, and the client
keeps one change outstanding.

Transparent reconnection hides a power loss: write, power loss, flush would succeed although the
data is gone. Options:

- Keep unflushed writes in the client and resend them, as NFS does. It needs overlap tracking, and
  can overwrite a newer write of another node.
- Fail one flush. A second user of the device then gets a false success.
- Fail every flush until the device registers again. Chosen: a new incarnation replays the log.

## Power loss

A write-back cache would need an overlay on every read. Instead a write goes to the image at once,
and a volatile one saves the previous contents, so FUA writes and reads pay almost nothing. A power
loss restores random sectors, newest record first, and applies random sectors of the queued writes.

## Accuracy of the injected latency

One client sees a median of 26 us without latency, and 586 to 684 us with 500 us. A bare sleep of
500 us takes 544 us on this VM, so the excess is mostly the wakeup of idle cores. Spinning would
remove one of three wakeups and take cores from the nodes under test, so the server sleeps.

## Mutation check

Each of these changes fails a directed test: not closing the superseded queue, not marking aborted
commands, not recognizing a reissued reservation change, not draining cancelled bulk writes, keeping
undo records under a FUA write, skipping the host sync, using one lane, and accepting any
authenticator.
