# Sequential transfers and small writes

`bench sequential` on two nodes with the default latencies reached 1.4 to 1.7 GB/s for reads, 0.56 for
writes and 0.8 to 1.3 with `writeback`. The targets are 1.5, 0.6 and 1.5.

Both machines were noisy. The 32-core one ran compilers. On the 8-core one, the first touch of a page costs
the host a fault: `post_alloc_hook` in the stand-in had 17 times the samples of its copy, and `writeback`
ran at 214 MB/s into a sparse image and 675 MB/s into a preallocated one. Compare only within a table.

## Profile

| Process | CPU per MiB | Spent on |
|---|---|---|
| Writer | 0.6 to 0.8 ms | Three copies (from the kernel, into the cache, to the socket) and the checksum, which costs half a copy |
| Reader | 0.4 ms | Two copies, and page faults until its cache is full |
| Stand-in, for the write and the read | 1.2 to 1.4 ms | Two copies each way, and the allocation of tmpfs pages. One thread serves a node's bulk connection |

A default write is serial: copies, transfer, 0.5 ms of latency, `pwrite`. With `writeback` these overlap,
and 1.5 GB/s leaves 0.7 ms per MiB, which is about what the writer and the stand-in's thread each need.

## Each change alone

32 cores at a load average of about 60. Medians of three alternating runs of 1 GiB, with their range.
The read-ahead changes ran together with the write changes, which do not affect a read.

| Write | p50 of a call in us | Writer's CPU per MiB in us |
|---|---|---|
| Before | 2,144 (2,112-2,272) | 882 (777-976) |
| Disk writes of 256 KiB, so that transfer, latency and `pwrite` overlap. Kept | 2,032 (1,824-2,240) | 855 (680-918) |
| Cache the buffer of the request instead of a copy. Kept | 2,032 (2,032-2,400) | 766 (694-951) |

| Read | p50 of a call in us |
|---|---|
| Before: a window of 4 MiB in loads of 1 MiB | 680 (576-704), 728 (448-976) |
| Loads of 256 KiB | 696 (436-744) |
| A window of 8 MiB. Kept | 568 (392-576) |
| A window of 16 MiB | 476 (448-584) |
| A window of 8 MiB in loads of 512 KiB | 480 (444-544) |

These ranges overlap, so no single gain is proven. On the 8-core machine, the median write took 2.50 ms
before, 2.05 ms in parts of 256 KiB, 2.24 ms in parts of 128 KiB and 2.11 ms without the copy. The split was
measured in the disk client and then moved to the log, where it serves block devices too.

## Together

MB/s, before and after. The 8-core machine had a preallocated image and five runs; the others had three.

| Machine | Write | With `writeback` | Read |
|---|---|---|---|
| 32 cores, 2 GiB | 525 (502-602) to 624 (589-629) | 1,412 (1,370-1,543) to 1,381 (1,347-1,418) | 1,527 (1,352-1,740) to 1,507 (1,426-1,618) |
| 32 cores, busier, 1 GiB | 418 (380-503) to 514 (435-547) | 1,156 (950-1,283) to 1,070 (1,058-1,094) | Medians of 1,084 and 1,216 to 1,327 and 1,308 |
| 8 cores, 1 GiB | 457 (450-484) to 547 (518-571) | 1,024 (844-1,221) to 1,061 (908-1,192) | Medians of 622 and 1,416 to 761 and 856 |

Default writes gain a fifth in all three. `writeback` gains nothing and may lose a few percent: the
writer's CPU time did not fall, perhaps because each request now lands in a cold buffer. The median read
call is 10 to 16% shorter on 32 cores, but the rate is not reliably higher.

## What did not help

| Attempt | Result |
|---|---|
| Reno instead of BBR on loopback, two runs | Write 469 and 497 against 268 and 427; `writeback` 1,138 and 1,115 against 1,042 and 1,290. Inconclusive, and a setting of the host |
| The image on a tmpfs with huge pages, on an 8 GiB volume | Write 435, `writeback` 1,099, although its median call fell to 592 us |
| Huge pages for the daemon's heap, 8 cores | `writeback` 965 (706-971) against 831 (448-835), read 818 against 751. Not adopted: it was set by `GLIBC_TUNABLES`, and its cost in idle memory is unmeasured |

Not tried: a second bulk connection per node, which changes the stand-in's released protocol, and a
thread in the daemon for checksums and sending.

## Writes of 4 KiB

With `writeback` they run at the FUSE floor, so nothing was changed. A default write takes 0.78 to 0.87 ms:
the 0.5 ms of injected latency once, 0.08 ms for the FUSE request, and the wakeups of the stand-in and the
daemon. The target needs 0.83 ms, which one run of three met. Two ways to remove wakeups by
[polling](polling.md) gain 4% and 11%, which does not justify their CPU time.

## Second series

An idle 32-core machine (AMD EPYC family 26) without CPU affinity is slower than the 16 cores above, with
the same data path. In a profile of `writeback`, taken while the machine was busy, the writer and the
stand-in's thread each need 0.95 ms per MiB. No function dominates. The writer spends 14% on wakeups, 12% on the
copy from the kernel, 10% on pinning the caller's pages, 7% on the copy to the socket and 4% on the checksum.

MB/s, in three alternating runs of 2 GiB. None of these changes was kept.

| Attempt | Write with `writeback` |
|---|---|
| None | 1,007-1,067 |
| The checksum is computed at the commit, after the reply, so that it overlaps the caller's work | 950-1,046 |
| The same with a commit per MiB instead of per 2 MiB | 871-1,105 |
| The daemon polls for 100 us after every event | 1,064-1,193 |

Two or three alternating runs of 1 GiB. All rates fell by 10 to 25% during this series.

| Attempt | Write | With `writeback` | Read |
|---|---|---|---|
| None | 410-458 | 817 and 1,062 | 848-1,275 |
| Reno on the sockets instead of BBR | 420-495 | 774 and 1,274 | 951-1,313 |
| Also `SO_RCVLOWAT`, for one wakeup per frame | 437 and 498 | 790 and 923 | 979-1,339 |

Reno read faster in four of five pairs, but congestion control is the administrator's choice. The target
needs a second thread in both the daemon and the stand-in.
