# Write-back of mappings beside other calls

## The problem

Four threads each fill and `msync` a mapping of 256 MiB, while another process opens and reads a cached file every 10 ms. Its p99 was 300 to 490 ms, against 7 to 11 ms beside `pwrite`.
The kernel queues up to 1% of its dirty limit at once, 245 MB on the test machine, and `/dev/fuse` is one FIFO.

A profile showed that reading and copying those requests took only 9% of the event loop. But each turn of the loop read about one, and then spent milliseconds on earlier ones.
So the queue drained at the speed of the whole write path. 20% went to `evict_pipe`, which scanned all watched pages for each MiB.

## The changes

- `PageWatcher` defers its work for up to 50 ms while write-backs keep arriving, so the queue drains at the speed of reading.
- The pages of a pipe have consecutive numbers, so an eviction visits only those.
- The poll and the check before an `fsync` compare 2 MiB per turn, instead of up to 64 MiB.

| | p99 in three alternating runs | Maximum |
|---|---|---|
| Before | 435, 364, 304 ms | 488 ms |
| After | 55, 47, 50 ms | 138 ms |
| Beside `pwrite` | 7 ms (one run) | 8 ms |

Two nodes, a disk latency of 0.5 ms, 4 s each, a build with `-O1`, and a load average of about 280 on 32 cores. The event loop ran for only 65% of the time.
The changes were not measured one by one, nor was the throughput of the writers. **The target of 25 ms is missed** there, and has not been measured on an idle machine.

## What remains

The longest steps are now the reads of the queue themselves, up to 12 ms in a row, half of it in `copy_request`. None of these was built:

| Option | Obstacle |
|---|---|
| Keep the request's buffer with `share_arguments` | Saves that copy, but each read then faults in a new buffer |
| A small `max_background` | Withheld replies and page reads hold its slots, which deadlocks a flush. Raising it for each such request needs `fusectl`, and breaks the order on which the barriers rely |
| A small `max_bytes` of the backing device | Background write-back then starts earlier, and tears the small dirty sets of large files, which now commit atomically |
| Read the queue on another thread | Bounds the wait at the kernel's copy, about 0.2 ms per MiB, but does not remove it |

`close`, a flush and the last release still compare all watched pages of their file in one step.
