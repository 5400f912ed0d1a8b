# Threads for sustained transfers

## Problem

One thread copied and checksummed all data. Eight streams got 1.2 GB/s, and a scratch file beside them took 9 to 16 times
as long: each of its eight requests queued in the kernel behind WRITEs of 1 MiB. The main job is limited by wakeups, so it must
not get more of them.

All figures are from an 8-core VM on which the wakeup of an idle CPU takes about 50 us, and the first touch of a page about
25 us. Runs of one binary differ by up to a half. The image was written once beforehand: on a sparse one, 8 writers got 0.3 GB/s
from either release, and `fallocate` did not remove those stalls.

## Choices

| Problem | Rejected | Chosen |
|---|---|---|
| When to use threads | By the size of one call, which would wake them for large scratch files and frames | After 64 MiB without a gap of 50 ms. A frame has at most 50 MiB |
| The copy of a WRITE | `splice`: we recall that the kernel copies a caller's pages into the pipe, and did not try it. Unordered readers: write-backs, FLUSH, RELEASE and markers depend on the order of the queue | Four threads. A read starts when the previous one has ended or its header shows a large direct WRITE, so only those are overtaken |
| Socket copies | A reactor per lane, whose buffers would fill other `malloc` arenas | Blocking jobs on buffers of the event loop, on four more lanes. An older server refuses them, and the client falls back |
| Checksums | In the reader thread, which does not know the extents | On a worker while the data is in transit. The entry is encoded twice |

## Each step

MiB/s, and the median of a scratch file in ms, which is 0.8 to 1.0 when idle. One run each.

| Variant | One thread: write, `writeback`, read | 8 writers, scratch | 8 readers, scratch |
|---|---|---|---|
| 1.1.1 | 580, 1,062, 1,394 | 1,187, 12.0 | 1,256, 1.2 |
| Stream lanes, and half of a transaction kept for small calls | 472, 1,772, 1,562 | 1,421, 7.4 | 2,255, 19.5 |
| Also reader threads and READ replies on workers | 340, 889, 1,098 | 1,608, 4.9 | 2,836, 3.7 |
| Final, with the steps below | 632, 1,635, 1,474 | 2,046, 2.3 | 2,486, 3.9 |

- Threads only add wakeups for a single caller. So the FUSE threads need two callers, and the lanes more than 1 MiB in flight.
  The latter changed the single writer from 443-669 to 500-808 MB/s in three alternating runs. Those gave 8 writers 1,545-2,010
  and 8 readers 2,527-3,554 MB/s, against 995-1,217 and 1,089-1,447 for 1.1.1.
- A stream commits every millisecond, so most creates became durable before their unlink, and the first write then waited for a
  commit. Delaying a large commit for the unlink cut that write from 2.2-2.6 to 0.5 ms. The streams went from 2,096-2,738 to
  1,906-2,096 MiB/s in those two pairs.
- Checksums took 11% of a core on the event loop, which was 55% busy. Their move was measured only together with that delay.
- Within the noise: a lane per command, per MiB (kept, for fewer wakeups) or per chunk of the image, and Reno instead of BBR.
- The first version created the lanes before a live upgrade had restored the initiator, so the successor was fenced by its
  first stream. `LosesNoRequestOfAStream` found it.
- An unaligned buffer of 1 MiB arrives as a write that ends within a block. Padding it in place, instead of a copy, changed the ratio of
  `bulk_write_latency.py` from 2.7-5.3 in three runs to 2.7-3.8 in five. Its limit is 5.
- Above 128 orphans, the reclaim frees eight between two polls. Beside a reclaim of 19,900, the p99 of a scratch file went from 39-41 to
  25-32 ms in two runs each. The rest is not traced.
- Page-aligned WRITE data saves the copy for direct I/O. That is not measured, since the stand-in does not use it.

## What remains

A scratch file takes 2.7 times as long beside 8 writers in the final run, and up to 4.6 times in others. Beside 8 readers it takes
2 to 4.6 times as long, which is worse than under 1.1.1 with less than half of the throughput. Every request needs
three wakeups on CPUs that are 50 to 70% busy with threads at nice -10. Wakeups are 27% of the event loop's time.
A write that starts within a block is still copied on the event loop.

## The stand-in in the main job

32 nodes at 3,000 scratch files/s, two pairs. A command costs 70-77 us and 1.6 context switches: 31% in `sendmsg`, mostly to wake
the client, 28% in `epoll_pwait2`, and 13% to execute it. With one thread for small commands and two for large ones, it costs 59-62 us and
1.0 switches. That was not adopted: it would save a quarter of a core at 18,000 commands/s, and cap the streams of all nodes
at two threads. `disk serve --threads` makes the same trade.
