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

## What remains

- With three nodes that each truncate, append and copy, 0.3 to 1.2% of the `sendfile` calls returned zeros in place of records;
  release 1.2.1 gave 0.1 to 0.6% in one run. The cause is not traced. `filemap_splice_read` reads the size after it has taken the page.
- A crash of the daemon or the worker forgets the pending callers, which can then zero newer records. A flag in the recovery
  memory would close the first case. A `stat` that changes the size of a file just before its first `open` is not followed either.
- If the overtaken `statx` is still running after that truncation has returned, a READ can fail after 1 s on a healthy node.
  `extension_fails_page_read.py` shows that in 2 of 55 runs. Delaying the flush of a recall until the reply pins end did not help.
