# Asynchronous reads into a mapping

A direct read pins its buffer, an invalidation drops pinned pages, and the data then fills pages that no longer belong to the
file. [Release 1.1.1](shared-mappings.md#reads-into-a-mapping) repaired that only for `read` and its variants.

## A mechanism without `/proc`

No drop respects a pin, and nothing reports one. The sources are those of Linux 6.12.

| Option | Why not |
|---|---|
| `POSIX_FADV_DONTNEED`, which skips pinned pages | `mapping_evict_folio` also skips mapped pages, and only the invalidation unmaps them |
| STORE instead of a drop | The page stays writable on two nodes. `fuse_file_mmap` drops it anyway |
| Fail the write-back, so that the page stays | `fuse_launder_folio` ignores the reply |
| Delay the write-back's reply until the pin ends | Nothing reports a pin: not RETRIEVE, `mincore` or `cachestat`. The reader's next fault can also be waiting for that flush |
| Splice the write-back or a RETRIEVE from `/dev/fuse` | The next request can be a WRITE of 1 MiB, which needs 257 pipe buffers. Without `CAP_SYS_RESOURCE` a pipe has 256, and the kernel fails that request |

The end of a read from another filesystem only calls `set_page_dirty_lock` on a page without a mapping. No request reaches the daemon
before that read returns, so no daemon can make it coherent. OCFS2 and GFS2 also drop pinned pages (`truncate_inode_pages`).

`PageWatcher` therefore repairs the loss afterward. Before a write-back is answered, a worker splices its pages from the daemon's own
descriptor of the file into a pipe, which holds them by reference. `tee` shows their current content after the drop.

| Problem | Solution |
|---|---|
| The open must not wait for the flush that waits for it | `PageSplicer` answers its requests at once, with attributes that the kernel discards |
| The descriptor would make `umount` fail, and an older release would count its RELEASE | It is on a detached copy of the mount, and is closed before a handover |
| A page that is still cached changes by ordinary stores | `cachestat` shows it as dirty, and it is released until its next write-back |
| The reader's next fault reads the dropped offsets ahead, and those pages would show old data after the read | Readahead of a watched offset fails, up to 16 times. Failing it only once per invalidation still gave `EIO` for up to 18% of the reads |
| Readahead of one page equals the READ of a fault, which must not fail | A page just behind the last fault is served and dropped again. Without that, 2 to 4% of the reads gave `EIO` |
| No event ends a pin | Pages are released beyond 64 MiB, [unless a call is blocked on them](bugs/slow_read_into_mapping_lost.md). Those below 5 s then fall back to `DroppedPageMonitor`, as do all at a live upgrade |

The cost on Linux 7.3, with two nodes on a machine with a load average of about 50, one run each:

| Load | Before | After |
|---|---|---|
| 300 files of 8 KiB, written through a mapping | 1.8 s | 2.1 s |
| 512 MiB, written through a mapping | 2.8 s | 4.4 s |
| 1,500 stores with `msync` | 2.1 s | 7.8 s |
| A mapped counter under `flock` on two nodes | 3.3 s | 4.9 s |
| SQLite in WAL mode on two nodes | 5.2 s | 5.4 s |
| Five rewrites of 4 MiB beside a remote `stat` every 2 ms | 0.4 s | 5.7 s |

Holding the lock for up to 16 ms while pages are read one by one changed the last row by less than its noise, and was removed.

## Finding the submission

`io_submit` blocks until the reply, so its control blocks are intact. An io_uring request runs in `io_uring_enter`, on a worker or as task work,
and its entry stays in the queue, beside finished ones, until the program reuses it. The daemon selects by file and range, by the ring's head
and tail, and by the sizes into which the kernel splits a read.

The first version answered every ambiguous case with `EAGAIN`, on which io_uring usually pins the buffer again. Its directed tests passed. The
load below showed wrong data after the first MiB: `fuse_direct_IO` does not advance the position, so the retry read the start of the range again.
Only a first request gets `EAGAIN` now, and a later one takes the newest entry. On a worker, the program can see that error.

Reads of up to 1.5 MiB with wrong data, beside a `stat` on another node every 5 ms; Linux 7.3, 4 s each:

| Read | Before | First version | Now |
|---|---|---|---|
| AIO | 58 of 296 | 0 of 314 | 0 of 356 |
| io_uring | 57 of 354 | 5 of 243 | 0 of 298 |
| On a worker | 44 of 281 | 1 of 319, and 25 failed | 0 of 369 |
| Vectored | 58 of 261 | 8 of 140 | 0 of 264 |
| Registered file | 50 of 268 | 14 of 189 | 0 of 375 |
| Linked | 60 of 269 | 5 of 284 | 0 of 338 |
| `O_DIRECT` from a local disk | 62 of 206 | 58 of 235 | 61 of 180 |

## Before Linux 6.16

A page is clean as soon as its write-back is queued, so it can be dropped before the daemon has read any request. There, every direct READ
is located while the node has writable pages. That costs a worker job and five reads of `/proc`, and nothing without such pages.
The tests pass on Debian's 6.12.124 in QEMU. Scratch files are not affected on any kernel.
