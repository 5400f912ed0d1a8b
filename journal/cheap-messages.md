# The cost of a message and of a loop iteration

## Problem

In [the profile](capacity-profile.md), a daemon that wakes has cold caches, so its user time is the number of cache lines
that it touches. At `c01645c`, with 64 nodes on 32 cores and Linux 6.18, the layers below the filesystem had these shares of it:

| Part | `c01645c` | `d4ee775` |
|---|---:|---:|
| `Session`, `TcpConnection`, the injected delay, `Inbox`, `BatchLog` | 13.6% | 4.6% |
| `LockClient`, more than half of it to find a lock | 10.2% | 8.0% |
| `PooledFrame` | 3.8% | 2.7% |
| `LockBackup` | 3.2% | 1.2% |
| `Waiter` | 3.2% | 1.8% |
| `View::find_member` | 1.3% | 0.5% |

Each column is one run. The first is a share of the executable's samples and the second includes the libraries, which
lowers it by a sixth. The load differs too: `c01645c` collapsed in its cold start, and the filesystem changed in between.

## Result

**The budgets of 2.5 cores, 20 frames and 4 `malloc` calls are missed.** At `d4ee775`, the daemons took 6.8 cores of user
time and 9.4 of system time at 10,000 files/s, in seconds 20 to 32 of the main job. They created fewer than 20 threads/s.

These are alternating runs of the whole product at 12,000 files/s on that machine, for 10 s after a warm-up of 20 s:

| Commit | Scratch p50, ms | Scratch p99, ms | Background p99, ms | Daemons, user and system cores |
|---|---|---|---|---|
| 1.1.1 | 5.9, 5.2, 6.4 | 35.8, 25.6, 35.8 | 15.5, 12.2, 15.7 | Not recorded |
| `aa090a1` | 3.9, 4.0, 4.6 | 18.4, 18.7, 23.8 | 9.3, 9.2, 11.6 | 6.2-6.3 and 9.4 |

*Side by side* means clusters of 8 nodes that ran at the same time on a saturated machine, with one seed and 800 files/s.
It resolves about 5% of the user time.

| Change | Own gain |
|---|---|
| A batch is built in its retransmission log (`BatchLog`) and sent from there. A received frame goes from the read buffer to the inbox through `FrameHandler`. One task flushes all sessions and one ticks them. The root of a spawned task is pooled | Side by side without the background, per scratch file with 6.7 messages: `malloc` calls 80.6 to 48.6, frames 150 to 133 (the second figure also counts the roots), user time 634 to 605 us. This includes the mirror, member, `EPOLLOUT`, clock and PLT changes below |
| Tasks that the end of an iteration wakes run in that iteration | The first change had raised the iterations per file from 17.7 to 19.2. A later run had 16.1, under another load of the machine |
| One `LockIndex` replaces a table per shard and a cache of recent locks | A new lock takes one allocation, and none for a table. Two serial cache misses instead of five to seven. A lock takes 216 B instead of 212, and an idle node 77 kB instead of 71 |
| Huge pages for the first 96 MiB of the heap | On 64 nodes, in alternating pairs: 7.84 to 6.78 and 7.05 to 6.75 cores at 10,000/s; 12,250 to 13,730 files/s in overload. The first run of the series was also its slowest. With the whole heap, side by side: 611 to 569 and 647 to 574 us per file. A new idle daemon has 12-13 MiB resident |
| Prefetches for a mirror update, and finding a member by its slot | See the table above |
| The frame pool keeps pointers in an array, and prefetches a frame | **None shown.** 89% of `operator new` was the load of a free frame's link, but the function has the same 2% afterward |
| Only sockets are polled for `EPOLLOUT`; the reactor reads the clock twice per iteration instead of four times; a small FUSE reply is one `iovec`; `-fno-plt`; a flat map of disk commands | Not measured alone. The last saves one `malloc` call per command |

The rest of the heap stays on small pages, so that the memory of a burst does not grow by rounding.

## What failed

| Attempt | Result |
|---|---|
| Level-triggered `/dev/fuse` with one read per poll, so that no read fails with `EAGAIN` | Side by side, iterations per file rose from 22.1 and 21.0 to 25.9 and 25.0. User and system time were 1,539 and 1,454 us before, and 1,553 and 1,489 after. The failing read runs in warm caches, and often finds the next request |
| The 1,073 sampled functions placed together by `--symbol-ordering-file`, which needs no instrumented build and survives a stale list | Side by side, 592 and 635 us of user time per file before, and 611 and 647 after |

Rejected without a trial:

- **One clock value per iteration.** The clock is 3% of the user time, but 60% of that is the first read after a wakeup.
  The kernel's cache timeouts, like the lease, need a time that is not stale.
- **Fewer timers.** We had counted 21,000 iterations/s for a timer alone. With 16 nodes at 2,000/s, 53% of the iterations
  start with a FUSE request, 33% with a socket and 10% with the injected network delay, which is test setup.
  All other timers are 3%, and the ticks of the sessions 0.2%.
- **An instrumented profile.** Its 9-15% of the user time need a generated file in the repository that each change of the
  hot functions outdates.
- **Huge pages for the code.** A private copy per daemon would no longer share the CPU's caches with the other daemons.

## What remains

The kernel has 60% of the daemons' samples, and 36 of those points are context switches and wakeups, most of them for FUSE
requests and replies. A cached lock costs two cache misses and a FUSE request several locks. Only fewer requests,
messages and acquisitions reduce either. A lock that is not cached still takes one allocation and three frames, a mirror
update one allocation per backup on each end, and a disk command two allocations and five frames.

## Planted bugs

| Bug | Caught by |
|---|---|
| `send_copy` sends the start of a partly sent frame again | `NetworkTest.DeliversCopiedAndQueuedFramesInOrder` |
| The frame handler bypasses a partition | `SimulatorTest.FilterWithholdsFramesFromTheHandler` |
| It ignores a full inbox, or another protocol version | `MessengerTest.StopsReadingWhileInboxIsFull`, `HoldsBatchOfOtherVersionUntilReceiverSwitches` |
| An acknowledgement drops later batches | `MessengerFaultTest.DeliversOnceAndInOrder` |
| A session that awaits an acknowledgement stops ticking | `MessengerTest.ReportsOneWayFailureOnBothNodesUntilItHeals` |
| Messages that waited for a handler go to the end of the inbox | No test at first; now `InboxTest.KeepsTheOrderOfAChannelWhoseHandlerIsSetDuringAPass` |
| A report lists the locks of the adjacent shard | `LockRandomTest.IsSafeAndLiveDuringMembershipChanges` |
