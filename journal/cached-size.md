# One state machine for the cached size

## Problem

The thread that stores a reply with another size later truncates the page cache, and so zeroes whatever another node has
appended meanwhile. Release 1.2.1 let any `stat` do that, followed the thread through `/proc`, and assumed after 1 s that it
had finished. Without a lease it had to choose between short copies and append positions above 2^62.

## Options

| Option | Verdict |
|---|---|
| Lower the size with a short readahead, which truncates no page | Not built. Any write makes the kernel ignore it |
| Take no pin, and cut page READs off at the caller's size | Not built. An acknowledgement would then wait for a READ, and so for a lock that its sender can hold |
| Lower with the worker's `statx`, and force after two discards | Built first. A local truncation overtook that thread in `MixedCallsOnAllNodesKeepEveryStore`, which got `SIGBUS` in 3 of 4 processes |
| Lower with the worker's `utimensat`, and use `statx` only if the lock's holder may be waiting | Chosen. With a delay of up to 100 ms for such a truncation, that test passed 12 of 12 runs |
| Without a lease, hold the kernel's inode lock with a withheld SETATTR | Chosen. Writers wait uninterruptibly, so files without a name or an appender do not get it |

`/proc` remains only as a second proof that a thread has run, since the barrier on the inode lock can queue behind a call that
waits for another node.

## Wrong guesses

`CachedSizeTest` runs the machine against a model of the kernel. It found three deadlocks and a wrong range of append offsets
before any mount ran. It missed the following, because the model lacked those calls or had the order of Linux 6.12.

- A chaos run hung. From the code, a withheld SETATTR waited for the lock of the new file's directory, which an `unlink` held while
  it waited for that SETATTR. No stack was captured.
- `mixed_size_changes_deadlock.py` hung within seconds, although the other scenarios passed. An append undid a `statx` that was
  still waiting for a page, while an `lseek` held the lock. On Linux 7.3, a write extends the size before it waits for its pages, and an
  extending truncation waits for the last page before it stores its size.
- That scenario then got `SIGBUS` or `EIO` in about half of 20 runs, and hung in one. A truncation had overtaken a `statx`, and
  the READ for which both waited was refused. It is now served until that truncation returns. The hang was not traced.

- That order of a write was a wrong guess too. Linux 7.3 drops the written pages both before the extension (`fuse_direct_io`) and after it. The daemon
  took a writer that slept on a page for one that had extended the size, lowered the size and served the page. The extension then exposed the zeros
  at its end until the next change: 0.3 to 1.2% of the `sendfile` calls beside truncations and appends, and now 0 of 6,900. Such an
  extension is now *suspended* until the next READ is answered. The model has all three orders.
- We assumed that one `statx` per file suffices. A resumed extension can overtake one that waits for a page, so a second now runs beside it.
  That exposed two deadlocks: the writer's next WRITE, and a truncation, waited for the pin of a `statx` whose READ waited for them.

## Threads that outlive their daemon or worker

| Option | Verdict |
|---|---|
| After a crash, assume a caller with size 0 for every open file | Rejected. A write that waits for a page would make its READ fail |
| A flag in `RecordedInode` | Rejected. It lacks the size, and the 64 bytes have no room for one |
| A `RecordedEntry` before each reply that sets the size of a known inode | Chosen. A scratch file needs none |

The thread of a killed worker has a pending `SIGKILL` until it leaves its call, which also tells it from a later thread with its identifier.
The first `open` for reading waits for the replies that `ReplyTracker` already follows, if one may have changed the size.

## What remains

- A `sendfile` that is preempted between taking the last page and reading the size can return zeros. `filemap_splice_read` checks the page
  no second time, and `fuse_notify_store` raises the size before it could fill it. No run has shown that.
- A READ with data that a caller would zero fails after 1 s if that caller waits for its page. After an extending truncation, the kernel's stack shows
  whether the `statx` has zeroed already, and the truncation either waits for it or queues behind it on the page. But `__filemap_get_folio` starts over
  if the page was dropped meanwhile, so the `statx` can outlast the truncation: `extension_fails_page_read.py` still fails in 1 of 30 runs.
  Serving that READ would lose a store beyond the old end. Serving it before the truncation, under a size that cannot be lowered then, would give `sendfile` zeros.
  We tried to execute no truncation while a `statx` can zero data below its size, and to give `EINTR` after 1 s instead. With that timeout only logged, 8 of 33 such waits
  reached it, in 18 runs of 20 s with more truncations on an overloaded machine. The error would have been far more frequent than the bug, so the wait was removed.
  We did not trace those waits. Probably the READ waits for a flush, whose write-backs the kernel withholds during the truncation.
- The first `open` after a crash does not know the threads whose `stat` the old daemon has answered.
