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
made 28,386, in a sanitizer build.

## Every close sends FLUSH (1.2)

The choice above left 80 of 100 POSIX locks in place after a `close` of a duplicated, mapped, inherited or
second descriptor.

| Option | Result |
|---|---|
| Compare the process's descriptors in `/proc` with those at the lock | Misses `close(dup(fd))`, and needs polling |
| Make the kernel send an unlock | `locks_remove_posix` returns early unless the inode has a local lock, and FUSE never adds one |
| FLUSH except for files that are predicted to be scratch files | The flag is fixed at the create, so a wrong prediction is a wrong answer |
| FLUSH for every descriptor | Chosen. Exact. A scratch file takes 8 requests instead of 7, and an open of an asset one more. FLUSH needs neither the lease nor the filesystem |

It has one more cost. `close` now waits while the daemon is stopped, and so does the start of a child process
that closes what it inherits. Tests that pause a node and run `rollfs cluster node resume` from a process with a
descriptor on it deadlock. The mount tests now start their commands from a thread with its own descriptor table.
Any test that pauses a node under its own mapping has the same deadlock with a daemon that reports a lost store at
`close`; it has to resume the node with a signal, or from a process that was started earlier.

## Processes that lose a lock (1.2)

`flock job.lock COMMAND` writes other files than the lock file, so failing the lock's descriptors excluded nobody:
after a rejoin, two jobs ran inside one lock in 3 of 3 trials.

| Option | Result |
|---|---|
| Kill the processes, as `SIGLOST` did on NFS | Simple, and covers mappings. But it kills bystanders, and the design promises an error |
| Scan `/proc` once at the loss | Misses the children that are forked later |
| Ask through a duplicate of each descriptor (`pidfd_getfd`) | Exact, but the daemon would hold files of its own mount, and could not exit while it does |
| Classify each process at its first change, open or close | Chosen. It costs nothing until a lock is lost |

The classification errs to the safe side: a process that merely had the lock file open is barred too. A descendant
that never had the descriptor is not. A barred process could store to a page that another process has faulted in, without a
request. So it gets `SIGBUS` before such a page is served. All holders are found once per file and loss; a scan of `/proc` at each fault
would also find later children, but would slow every mapping while a holder lives.

## Deadlocks between nodes (1.2)

| Option | Result |
|---|---|
| A timeout | Fails waits that are only long |
| The coordinator collects all waits | Needs owners in snapshots, and state to rebuild |
| A probe follows the holders | Chosen. It has no state to recover, and replaced the search within one node |

One probe can see a cycle that never existed at any one time, so a second must take the same path. Only older waits forward a probe, which
selects one victim. A wait sends nothing if it ends within 50 ms, or if its process holds no lock.
