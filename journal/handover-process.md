# Moving a mount into another process

[The node's half](handover-node-state.md) has its own entry.

## Problem

A live upgrade replaces two processes under a mount that is in use. The old daemon must be able to go
on if the new binary fails, the supervisor must be able to drop pages at every moment, and whoever
started `rollfs mount --foreground` waits for one process identifier.

## Options

These were compared on paper.

| Question | Option | Verdict |
|---|---|---|
| Daemon | `execve` in place | No way back if the new binary crashes |
| | A child that restores the state before the parent lets go | Chosen |
| Supervisor | Start a new one, and let the old one exit | A service manager takes the exit for the end of the mount |
| | Keep the old one | It would stay on the first binary for ever |
| | Make it a subreaper, and `execve` the binary of the new daemon after the commit | Chosen. That binary has just proved that it runs. The price is a frozen `SharedState` layout |
| Drain | Stop reading `/dev/fuse` and wait | Deadlocks: a running request can wait for an invalidation, which waits for an unread write-back or page READ |
| | Cancel running requests and repeat them | Only read-only ones are repeatable |
| | Read on, but start nothing; pass what was read | Chosen |
| Twins | Evict them before the pause | Dropping a page that a `read` has pinned loses data without an error |
| | Copy them | Chosen; the pause grows with their size |

Write-backs are deferred during the drain, or a busy mapping would never let it end. An invalidation
releases those of its inode. While the session reads nothing, no invalidation may finish: it would
erase a twin that an unread write-back still needs.

## Mistakes

- A refusal was lost when the successor exited before the predecessor had finished sending, because
  `EPIPE` came first. A test of each failure at each step found it.
- The first commit step named the successor in shared memory and then sent the message. Had the
  successor died between the two, the supervisor could have aborted a mount whose daemon was about to
  resume. Now both daemons name it after the message.
- The first retry loop paused the mount for each attempt while one request waited for a failed node.

## The pause

The guess was that 14 MB of state would take a few tens of milliseconds. With 100,000 inodes and 209,000
locks it took up to 1.2 s. Nearly all of that was memory: in the VM, the first touch of 90 MB took
about 0.5 s, and a lookup that missed the caches 0.2 to 0.6 us.

The table has `pause_us` under the load of [the manual](../docs/handover.md#pause), 16 nodes. Each row
includes those above. The four middle rows are one run of four upgrades each, so small differences
are noise. Whether the node was a lock master varied, and the last row also has other changes of
release 1.1.

| Change | Pause, ms | Its own step |
|---|---|---|
| First version (14 upgrades) | 253 to 1,157 | |
| Fault the successor's heap in beforehand; node and inode table on two threads | 301 to 504 | Not measured apart |
| Fault the writers' buffers in beforehand; default socket buffer | 254 to 537 | No visible gain: the encoder was bound by cache misses |
| Inline the codec; prefetch the locks of each shard | 208 to 350 | Saving the node: 122 to 159 ms, then 25 to 32 |
| Restore the open guards in shard order | 203 to 364 | Restoring the node: 130 to 271 ms, then 57 to 118. The inode table became the critical path |
| Names in a flat hash set instead of `std::unordered_map` (9 upgrades) | 139 to 236 | |

The other nodes miss their 50 ms when the upgraded node is a lock master with that much state, because
it answers nothing from the save until the commit. Not tried: moving its shards away first, restoring
the master before the client, and making the kernel forget idle inodes beforehand.

## Checks

Four mutations of the restore each failed their test: no twins, no record of cached attributes and
names, wrong waiting requests, and no watched processes.

`bench history` ran on 4 nodes that were all upgraded in a loop, between releases 1.0 and 1.1:

| Run | Upgrades | Refused | Result |
|---|---|---|---|
| 60 s | 402 | 0 | No failed call, no violation, longest stall 38 ms, clean fsck |
| 110 s with pauses, partitions and disk faults | 384 | 8, each for the injected fault | 7 `ESTALE` on the node that was evicted, no violation, clean fsck |
