# The reference model of the cluster simulation

## Problem

Clients run concurrently, calls are interrupted, and a crash may legally lose changes that were
already answered. A model that is updated at each response cannot say what a read must return.

## Options

- Give each client its own files. Trivial to check, and misses the races that matter. Not built.
- One linearizability search over the whole filesystem. Exponential in all pending calls, and a fault
  leaves every client pending. Not built.
- **One search per file and per partition of names**, where renames and links stay within a partition
  while all partitions share directories, buckets and locks. A file is identified by a token in its
  user ID, so a reused inode number or generation cannot hide.

The search runs after the simulation, when it is known which incarnations crashed and which changes an
`fsync` covered. A crash is one more operation, which undoes a suffix of the remaining changes.

## What went wrong

- The model rejected `ENOTEMPTY` for a rename onto an ancestor of the source. Linux returns it too.
- 5 of the first 600 seeds did not finish in 40 s: concurrent appends and interrupted writes that
  nobody read back doubled the states each time, up to 262,144. Reading the shared files once per burst
  left 4 of 1,500. Reading back appends, listing after each start and a limit of 20,000 states leave
  12 undecided objects in 3,000 seeds, and no hang.
- Skipping the lease check, or the wait for lease expiry, survived 200 seeds. Every client of a cut-off
  node blocks in its first call that needs a lock, so none read stale data. A client that only polls a
  cached file catches both.
- Seed 11007 failed because a node was evicted during its clean stop, 0.3 s after a link failure of
  15 s had ended. That is the eviction policy at work: reports travel in heartbeats. See the review below.

## Review of the excuse for seed 11007 (c59de0b)

**The test was wrong, and its first replacement was too lenient.** A link had failed for 15.26 s, which
exceeds the eviction timeout, so the coordinator was entitled to evict. It decided 0.3 s after the
repair, from reports that were one heartbeat old. The node got an error from its stop, its log was
empty and nothing was lost. Confirming a report first would only move the same window.

The replacement excused `kErrorFenced` from any start or stop of any node, for a whole episode, after
any fault of 5 s, even clock drift or a disk pause that must evict nobody. `EvictionChecker` now excuses
only a stop that fails within 1.5 s of the repair. After a single fault, the fault must also have struck
that node or its links, and have lasted to within 1.5 s of its own timeout. The same rule checks
something new: after a single fault, every other node still has the same incarnation.

## Reaching rare states

Faults at random times never replaced a replayer: a replay takes about 1 ms. The schedule now tests for
a state after each step of the simulator, and strikes then. The load never filled a log or a slot table,
and the format allows none below 1 MiB. One client therefore creates 3,000 or 33,000 open orphans, with
home writes delayed by up to 40 ms.

- With 32 cached locks that batch never filled the log and outlasted the run, so those seeds use the
  default limit. The likely cause: locks in use count toward the limit, so no idle lock stays cached.
- A random strike during a replay replaced no replayer in one run of 32 seeds. One seed of 32 now always
  kills the replayer, so that the assertion on the probe survives unrelated changes.
- Any change reshuffles the runs, and about 1 seed of 150 is undecided, so the assertion that the default
  seeds are decided failed by chance. They got 50 times the search limit, which could take minutes; see
  `architecture-review.md`.
- A lookup of a directory reads its index. It revokes nothing only if the directory is shared. With a
  single writer, each remote lookup costs that writer two lock messages.

## Bugs found

A read error during a downconversion left the lock held by a member that stayed healthy, so every
other node waited forever. The lock manager now reports the failure, and the node rejoins.

## Planted bugs

One at a time, with seeds from 1 upward.

| Bug | First failing seed |
|---|---|
| Free an orphan without the exclusive open lock | 1 |
| Release an inode lock without writing it home | 1 |
| Replay without comparing versions | 2 |
| Adopt a slot table without its orphans | 2 |
| Return from a write before its commit | 2 |
| Return from a rename before its commit | 3 |
| Evict without preempting the key | 5 |
| Reply without checking the lease | 5 |
| Write the log without FUA | 5 |
| Evict for a lost disk or link after 5 s instead of 15 s (later schedule) | 9 |
| Reuse freed blocks at once | 19 |
| Replay before the lease has expired | 24 |
| Replay without verifying data checksums | 25 |
| Ignore a failed downconversion | 131 |
| Accept a lock message of an old epoch | Not caught in 300 seeds. `LockRebuildTest.DropsAGrantOfAnOldEpoch` and `LockRandomTest` catch it |

## Open: seed 1216

Seeds 1 to 100,200, and 4,800 with live upgrades, passed on `12fc1c2`. On `86dc624`, seed 1216 fails the history
check. A node unlinks a name, creates it again, loses its disk and starts to rename it. Another node then finds the
name vacant, and the create and the rename are lost. The model takes that observation to commit all three changes.
It is probably too strict: if the unlink was already committed, the other two cancel in that bucket and need no
commit. No trace has confirmed this.
