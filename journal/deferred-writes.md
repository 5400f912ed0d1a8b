# Deferring writes until close

Each `write` waited for a commit, so GNU ld took 26 s instead of 0.3 s, and `tar -x` over five commits per file. The `writeback` of 1.2.0 was
fast, but lost data silently. [Durability](../docs/durability.md) describes its replacement, and [benchmarks](../docs/benchmarks.md#one-thread) has the figures.

| Question | Option | Result |
|---|---|---|
| Where deferred data lives | Dirty blocks in the cache, as for scratch files | Each rename, lock move, freeze and snapshot would have to write them first. Not built |
| | The running transaction | Chosen. Every commit covers them, and a crash leaves a prefix of the calls. A staged block is overwritten in memory, so 100 appends of 1,000 bytes make one extent |
| The offset in the intent | Blocks, as format 2 had reserved | Appends after an `fsync` would commit until they leave its last block. Now bytes |
| When the intent is set | At `open` | Doubles the commits of `echo >> log`. It comes with a create, a truncation to 0 or the second write instead |
| A reader that stops at the size | Report one more byte for a lost file | Another node's append would leave a zero byte in a file whose intent is withdrawn later. Not built |
| | Commit a write beyond the offset with the intent | Chosen. Only an empty file can pass unread |
| A read across the offset | `EIO` | stdio could not read the data of the last `fsync`. It is short instead |
| A crash of the daemon | Every open file is lost | Fails idle logs. The intent has a tag of the mount, which withdraws it if nothing was uncommitted |

The first chaos run with the workload `deferral` found a `close` that succeeded after an `fsync` had consumed the error. After that fix, 300 s on six nodes with 25
rounds of faults and 34 live upgrades had 260 reads with `EIO` and no violation. `DeferredWriteFaultTest` passes seeds 1 to 2,000, and fails if overwrites of protected data are deferred.

## Block size

`cp` and stdio size their buffers by `st_blksize`. 1 MiB for all files would make stdio read that much after each seek, and GNU ld makes 14,000 such reads for an output of 3 MB.
So only an empty file whose descriptors are all write-only reports 1 MiB. By default, `cp` went from 80 to 470 MiB/s.

## Streams

A deferred stream reached 0.89 GB/s on an idle machine, against a target of 1.5. In a profile on a busy one, the event loop spent 30% copying from the kernel, 11% on hashes, 6% on parity, and 18%
sending the first MiB of each commit itself. That send has moved to the stream threads, and the parity behind the reply. Three alternating runs at a load average of 80 gave 636-765 MB/s
before and 649-771 after, so no gain is shown. Disk writes of 128 KiB instead of 256 KiB gave the default mode 580 MB/s against 566-621.

## Writers of one file

Times are relative to those with one file per writer.

| Writers | Change | Before | After |
|---|---|---|---|
| One on each of 8 nodes, 128 KiB, busy machine | Forward up to 512 KiB instead of 64 KiB | 12.0 | 3.4 |
| The same with 512 KiB | | 4.8-8.7 | 5.3, but in half the time |
| Four on each of 3 nodes, 64 KiB, idle machine | `FOPEN_PARALLEL_DIRECT_WRITES`, rejected | 5.8 | 4.1 |

The kernel locks the inode during each write, so four writers on a node take four commits in turn. The flag [deadlocks with `mmap`](bugs/mmap_during_pwrite_deadlock.md), and
an extending write takes the lock exclusively even with it. The target of 2 would need writes that return before their commit.

That load also found a deadlock without a fault. A slow STORE made the worker look the file up, behind a CREATE that had locked the directory and waited for the STORE.
The node was evicted as stuck. The step now ends with the STORE (`SlowStoreTest`).
