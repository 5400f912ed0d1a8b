# Cheap requests

## Problem

A scratch file took 146 coroutine frames and 75 `malloc` calls, against budgets of 20 and 4. The profile is flat: no
function of `src/fs` or `src/fuse` has 1% of the user time. We therefore counted instead, with a relinked daemon that took
a backtrace at every 50th frame and allocation.

Most frames belonged to calls that did not wait: 7 per file in `lock_bucket`, 6 each in `ExtentTree::load`, `reserve` and
`InodeCache::lock`, and 4 per request in the scheduler and the session. Each wrapper of a lazy task is another coroutine.

## Options

| Option | Outcome |
|---|---|
| Try, wait for what is missing, and retry from the start | Rejected on paper. A grant with a remote waiter behind it issues one guard, so a retry that has dropped it never succeeds |
| A second, synchronous copy of each operation | Rejected: every rule would exist twice |
| Let the compiler elide frames | Needs `coro_await_elidable`, which clang 19 lacks |
| A `Task` that is ready from the start, with `then` and `and_then` | **Kept** for the leaves, GETATTR, OPEN and READ |
| `start_task`: run a coroutine at once, and treat it as ready if it has finished | **Kept** for LOOKUP, CREATE, UNLINK and WRITE, whose steps share too much state for a chain of lambdas. Their wrappers need no frame |
| Free lists in front of `malloc` | Not built. They would lower the counter, not the work: mimalloc [gained nothing](capacity-profile.md#attempts-in-the-product) |
| A scratch file without an `Inode`, a slot table entry or a bucket | Not built. Those objects cost 7 of the remaining allocations, and every commit and downconversion would have to create them first |

A plain function cannot find the cancellation flag of its request. While any flag is set, which takes a killed caller or a
timeout, changes therefore use their coroutines.

A ready task takes effect at the call. `confirm_name_before` received the task of a write and would have run it too early, so it now takes a function.

## Gains

Per scratch file, on 8 nodes at 1,200 files/s with `--scale 0`, including the 5% that a second node opens. The first table is from the
backtraces, by call site.

| Change | Frames saved | Allocations saved |
|---|---:|---:|
| Ready tasks for locks, directories, buckets, inodes, extents, attributes and space | About 55 | |
| No task in the scheduler and the session for a request that does not wait | 15 | 4.5 |
| Reads as a chain, and appends to a cached file without the extent tree | 8 | 1 |
| An orphan that only this node holds is freed at its last reference | 6 | 1 |
| Flat table of pins, reused name entry, no string per probe | | 5 |
| Reserved vectors for log entries and directory times | | About 4 |

Three pairs ran side by side on a saturated machine. The later build also has the changes of the transport, the
lock manager and the owner mode from the same period, so the user time is their joint gain. We did not time these changes alone.

| | `c01645c` | `af2422b` | Budget |
|---|---|---|---:|
| Coroutine frames | 146, 147, 147 | 39, 39, 39 | 20 |
| `malloc` calls | 74, 79, 76 | 29, 30, 29 | 4 |
| Disk commands | 0.81, 0.90, 0.84 | 0.56, 0.60, 0.60 | 0.35 |
| User time, us | 531, 520, 536 | 438, 413, 454 | A third |

Removing three quarters of the frames thus saved at most a fifth of the time. The guess that frames were the main cost was wrong.

## Periodic writes

The commit after 80 ms and the publication of the usage counter after 100 ms wrote whichever scratch file existed
then, and its removal needed the next commit. Both now run up to 25 ms early, when the node has just freed its last scratch file.
The transaction is then empty, and no timer fires. In the simulator, with a file open for 4 ms of every 7, 300 files took at
most 2 commits instead of 37. It does nothing for a node that always has a scratch file open.

## What remains

| Frames | Where |
|---:|---|
| 12 | The LOOKUP, which waits for its bucket. Four of them let it yield to a request for the index lock |
| 9 | CREATE, UNLINK, WRITE and the reclaim |
| 4 | The release of the bucket |
| 14 | Files that a second node opens, their disk commands, and the other lookups |

The filesystem still allocates 5 times for the bucket, which leaves the cache with its lock, twice for the name,
and once each for the inode, the buffer and its segment. The rest is in the lock manager, commits and the sampler.

## What failed

Freeing at the last reference first ignored the capacity of the log. `free_inode` dirties the inode before it waits, so a burst of
closes overflowed the ring and aborted the node. Seeds 0 to 59 passed, and seed 71 found it.

`tests/fs/request_cost_test.cpp` catches each of these planted bugs: no check of the cancellation flags in the inode cache, or in the
admission; freeing without the open lock, or without room in the log; no reclaim after a last reference that ends inside the filesystem; an append in the cache before
the unlink is durable; and no early commit.
