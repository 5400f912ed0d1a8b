# File locks

## Where byte ranges live

Ranges do not fit the lock manager's names or its 64-byte values.

| Option | Result |
|---|---|
| A table at the shard's master | Rejected: a message per call, and a second rebuild protocol |
| One distributed lock per fixed segment | Rejected: false conflicts, and SQLite locks single bytes |
| The whole table travels with a token | Rejected: it must be rebuilt when the token's holder dies, and unlocks need the token |
| Each node keeps its own locks; a token serializes additions | Chosen: recovery is that of the lock manager |

Without the presence lock, the first lock of every file would query every member. With it, 80,000
lock and unlock calls on one node sent 3 messages in total.

The cost is under contention: every addition moves the token, even for disjoint or shared locks, and
an unlock wakes every node that awaits the range. `ping_pong` on a heavily loaded machine fell from
37,000 locks/s on one node to 1,000 per node on two and 270 on four. A rollback-journal SQLite
database took 1,000 transactions from 4 nodes in 47 s and passed `integrity_check`.

## Closing without FLUSH

With `FUSE_POSIX_LOCKS` the kernel keeps no lock list, so `locks_remove_posix` returns early, and
`fuse_flush` returns early for `FOPEN_NOFLUSH`. Nothing reports a close until the description's
RELEASE. The flag is fixed at `open`, before it is known whether the file will be locked.

| Option | Result |
|---|---|
| FLUSH for every file | Exact, but one more synchronous request per close. Available as `strict_close` |
| RELEASE alone | A killed child keeps its lock for as long as its parent has the descriptor |
| RELEASE ends the locks of every owner that ever used the description | Unsafe: a late RELEASE would end locks that were set through a newer descriptor |
| Release at process exit, for every owner | Unsafe: an OFD lock must outlive the process, and its request looks the same |
| RELEASE of the owner's latest description, FLUSH once a file has been locked, and a pidfd for callers that `/proc/TID/syscall` shows in `F_SETLK` or `F_SETLKW` | Chosen: files that are never locked cost nothing |

## Waiting outside the request queue

A request in the session's queue fails if it is older than 30 s when the lease lapses, and its task
continues. A lock waiter would then acquire a lock that its caller does not know about. Lock requests
therefore have their own list, in which each can be cancelled.

The kernel does not detect deadlocks among locks that it forwards. Without detection,
`stress-ng --lockf 1` made 118 operations in 4 s. With a search for cycles in that list, `--lockf 2`
made 28,386, in a sanitizer build. Cycles between nodes remain undetected.
