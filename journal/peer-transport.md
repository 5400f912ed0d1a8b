# Peer transport

## Problem

A scratch file costs three lock messages, and the goal is 40,000 files/s. The lock manager is much
simpler if messages arrive once and in order. Membership needs to know which links work. At 1,000
nodes an idle link must cost nothing.

## Decisions

The alternatives were rejected by reasoning, not built.

| Decision | Alternative | Reason |
|---|---|---|
| Number and retransmit whole batches | number each message | The encoded frame is kept and resent as it is; a message costs 5 bytes and no allocation. |
| Retransmit across reconnections | treat a broken connection as a node failure | A reset would cause an eviction and a log replay. |
| Acknowledgements are the health signal; a probe is an empty batch | separate pings | A busy link needs no probe, and the signal covers the path that messages take. |
| Count 100 ms ticks, aligned to the clock | a deadline per batch | No timer or clock read per message, one wakeup for all sessions, and a paused process does not blame its peers. |
| One connection per pair; the lower node wins a tie | one per direction | Half the sockets, and replies carry the TCP acknowledgements. |
| Handlers run from one inbox task | call them from the receive loop | A handler may remove the session that delivered its message. |
| A full send queue fails the link permanently | drop messages, or block | `send` cannot fail or wait, and a gap would corrupt lock state. |
| One shared 64 KiB read buffer, frames copied to exact allocations | slices of a buffer per connection | A cached frame would pin the buffer, and 128,000 idle connections would hold 8 GiB. |
| A short read means that the socket is drained | read until `EAGAIN` | Saves one of four system calls per frame. A hangup flag covers an end of stream behind the data. |

## Measurements

Two threads on loopback echo 48-byte messages through `Messenger`; clang 19 at `-O2`, on a shared
32-core EPYC virtual machine with other builds running. CPU is that of one thread, per message sent
and received. Three runs each, with a temporary program that is not in the repository.

| Case | Round trips/s | CPU |
|---|---|---|
| 1 in flight, load average 13 | 8,700 to 10,200 | 42 to 44 us |
| 64 in flight, load average 13 | 442,000 to 502,000 | 0.83 to 0.91 us |
| 1 in flight, two minutes later | 28,800 to 46,900 | 10.7, 12.2 and 19.9 us |
| Bare `send`, `epoll_pwait2`, `recv`, alternating with the previous row | | 9.3, 10.6 and 10.6 us |

`strace` shows three system calls per frame (`sendmsg`, `epoll_pwait2`, `recvmsg`). They dominate
an unbatched message, so any further gain must come from batching or from fewer wakeups.

An idle TCP connection holds 976 bytes of heap. A 100 us timer fired after a median of 139 to 152
us under the same load, so an injected delay is somewhat longer than configured.

## Mistakes found by reading the first version

- Messages queued before a version switch were labelled with the new version. The switch now ends
  the current batch.
- The lower node rejected new connections while it had an idle one that the peer had already lost.
  A rejection now sends a probe, which reveals that.

## Version changes

In release 0.1.0, a batch of the old version that was still undelivered when its receiver switched blocked
the session. [version-change.md](version-change.md#messages-in-transit) has the drain that solved this.
