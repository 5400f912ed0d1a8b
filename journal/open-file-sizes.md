# The kernel's cached size, and `ETXTBSY`, across nodes

## Problem

`direct_io` sends every `read` and `write` to the daemon, but the kernel still uses its cached size for
`sendfile`, `splice`, `copy_file_range`, AIO reads, page faults and appends. In release 1.1.1, 315 of 1,130
copies omitted another node's fsynced data, `RWF_APPEND` overwrote 100 of 200 records, and a failed AIO write
truncated a file from 69,632 to 4,096 bytes. Another node could also overwrite a running program.

## Who has the file open

| Option | Verdict |
|---|---|
| Keep the cached size far too large | Not built. Reads would be right, but every GETATTR resets it and appends use it |
| Tell every holder of the open lock | Not built. All 64 nodes *reference* the 16 shared logs: 126 messages for each of 300 appends/s |
| A lock that readers hold in PR and writers in CW | Not built. One open during an append would revoke it from every writer, and it names nobody |
| Ask the master for a list after each grant | Not built. Two messages per lock move, also if the list is empty |
| A flag in the release message | Not built. The cheapest, but reports, proxy reports, mirrors and the handover would each need new state |
| A CR lock in the same shard, taken only when the inode lock of an open file is given up, whose holders each grant lists | Chosen. The recovery code is unchanged. It adds a round trip to the first revocation per open |

## Ordering

The writer cannot hold the inode lock while it waits, not even in PR: a watcher's GETATTR would queue behind a
third node's EX request. So updates of two writers can cross, and carry the inode's version.
`ConcurrentTruncationsLeaveTheFinalSize` delays one on purpose.

The first design acknowledged when the STORE notification had returned. A STORE locks the last page, whose READ
can wait for a local write, which waits for the acknowledgement of the other node: a cycle between two appenders.
The kernel raises the size before it takes that lock, so a worker that `/proc` shows asleep in the call is done.
A node with only write-only descriptors has no page READ, and stores from the event loop.

No notification lowers the size. A worker opens the file by its handle, which also finds an unlinked one, and
calls `statx` until the cached size agrees.

## Shared logs

Updating 63 nodes per commit would cost several messages per append. A node whose descriptors are all write-only
can observe the size only in its next append, and the kernel holds the inode's lock during the present one.
The server therefore omits the nodes that wait for it, and puts the size into their replies.

`bench append` on 16 nodes, 3 s per run, on a shared machine at a load of 20 to 50:

| Variant | Appends/s | Messages per append |
|---|---|---|
| Release 1.1.1 | 4,785; 4,588, and later 9,404 | About 2, by design |
| Omit the waiting nodes | 2,998; 2,816, and later 5,816 | 3.8-4.3 |
| Also wait 2 ms for the previous senders, who otherwise form two alternating groups | Later: 8,140; 6,870 | 3.2-3.3 |
| Also omit the running batch from the updates of the server's own appends | Still later: 4,411; 3,856 (1.1.1: 5,913) | 3.0-3.1 |

## Cycles with mappings

A node with dirty pages keeps the inode lock until its truncation returns. Three waits of a watcher closed a cycle
with it, and `NodesWithDirtyPagesTruncateConcurrently` hung: the invalidation after a STORE, which waits for the
watcher's own truncation; the wait for the kernel's inode lock, whose holder can wait for a page; and the refetch
after a shrink, which needs the cluster lock. The first now ends at a local truncation, the second when the previous
caller sleeps again, and the third yields to later updates.

## The writer's own cache

`bench history` then found 6 stale sizes in 20 s. While a writer waited for its watchers, other nodes read the new
size, and the writer's kernel still answered `stat` from its cache. The writer now drops those attributes first.

## `RWF_NOAPPEND`

The WRITE carries the descriptor's `O_APPEND`, so `pwritev2` with this flag appended, even on one node. The kernel gives a
real append its cached size as the offset. So only a write at another offset needs a look at `/proc`. The lowest possible
cached size would be the cheaper bound, but it lags after a remote append, and would miss the offsets above it.

## Late callers

The kernel stores the size of a CREATE reply even if a STORE has overtaken it, and holds no inode lock meanwhile. An update now waits until
that caller has run, by the [same evidence](late-callers.md) as for names, which also replaced a timeout of 1 s. A STORE's thread can
sleep before it raises the size, for example on the memory map lock, so only a `wchan` of a page lock counts as done.
A create gains one hash lookup.

## Cost

| Case | Added |
|---|---|
| Scratch file of one node; read-only `open` | No message, FUSE request or disk command |
| File that a second node has open while it grows | 3 lock messages once, and the mirror update of a bound; 2 messages and one round trip per change |
| First `execve` of a file on a node; first `open` of an executable for writing | 2 lock messages |
| `ftruncate`; an extending `pwrite` after another node's change | One read of `/proc` on a worker |
| An `O_APPEND` write that a size update overtakes | The same |
