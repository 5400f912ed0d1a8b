# Moving a node into another process

## Problem

A live upgrade must keep open locks (P3) and file locks without a gap, may pause the node for 250 ms
and the others for 50 ms, and must leave the old daemon serving if the new one fails.

## Options

The first three were compared on paper only.

| Option | Why not |
|---|---|
| The new binary joins as a second member, takes the open locks, and the old one leaves | It needs no saved cluster state. But SCSI registrations are per host, so two members cannot share one; a full volume has no free slot; `listen=` names one port; and an exclusive file lock cannot be held twice |
| Move the shards away, release all but the open locks, and pass those (the design's proposal) | Two shard moves and a rebuild per upgrade stall the other nodes, a single member has nowhere to move them, and the coordinator must know the procedure. Releasing 250,000 locks is not reversible |
| Stop the filesystem cleanly, save, and let the old process restore itself after a failure | `stop()` waits for orphans and returns the pools, which takes other nodes' locks. The rollback would depend on the code that had just failed |
| Save all lock and session state without changing it, and treat the filesystem as crashed | Chosen |

## Decision

The state that peers rely on (sessions, master, backups, modes) is saved exactly, so the wire protocol
did not change and a 0.1.0 peer takes part without knowing it. Everything else is rebuilt by the code
that already handles a crash: once the returned calls are durable, the successor replays its own log
and loads its slot table. No background task needed a way to be paused or saved. The filesystem's part
of the format is two lists.

The price is that the format follows the lock manager's tables, that the caches start empty, and that
data which existed only in the cache is written to the disk.

## What "locks without caches" broke

Found by reading each downconversion hook:

- A bucket's hook computes the lock value from the cached bucket, and otherwise leaves it. After a
  handover it would have returned the value from before the node's own changes. Values of EX locks are
  now zeroed when saved.
- A directory's hook invalidated the kernel's attributes only if the directory was cached.
- The time of a shared directory is published 100 ms after a change, and would have been lost.
- An `O_TMPFILE` file looks like any orphan in the slot table, so `linkat` would have failed.

## Planted bugs

| Bug | Caught by |
|---|---|
| Locks are released before the replay | 3 of 24 simulation seeds |
| Undelivered messages are dropped | 2 of 24 seeds |
| Conflicts are not restored | at least 4 of 24 seeds |
| References are restored without their guards | The test program ends without a result |
| No invalidation for an uncached directory; no publication of times | `HandoverTest` |
| Values of EX locks are kept | Nothing at first, since a bucket lock is rarely held for over 1 ms. Now `LockHandoverTest` |
| Disk commands are not drained | Nothing at first: the stand-in aborts an initiator's old commands at login, which a real array does not. `SuspendableDeviceTest` now covers the drain itself, but no test notices a missing call of it |

The first sweep, 4,000 seeds with 207,000 completed and 122,000 abandoned upgrades, had no failure.
One later seed reported a stall of 34.7 s: a node was paused for 34.5 s while an upgrade held one of its
own calls back. Without an upgrade, the eviction interrupts such a call and the checker ignores it. The
checker first subtracted the pause. Now the eviction interrupts that call too; see `architecture-review.md`.
