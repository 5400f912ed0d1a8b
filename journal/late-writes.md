# Late writes

## Problem

Fencing assumed that PREEMPT AND ABORT ends every write of its victim, and the log assumed that a completed write has no copy in flight.
`san-test.sh late-writes` holds one write in the backing store of LIO (Linux 6.1). With release 1.2.1:

| Case | Result |
|---|---|
| `late-data` | The data of a fenced node overwrote an fsynced file of another node. fsck reported a clean volume |
| `late-path` | A path failover, without an eviction, took an inode back by two fsynced appends. fsck found 2 problems |
| `late-home` | The coordinator's preemption of its own key waited for the write. It was deposed after 15 s, the target deadlocked, and no replay followed the release |

## Options

| Option | Assessment |
|---|---|
| A barrier | In trials by a developer, a model, SYNCHRONIZE CACHE, COMPARE AND WRITE and LU RESET each succeeded while the write of a closing session was held. An ORDERED command never returned, and made another host's read hang |
| COMPARE AND WRITE for every home write | LIO runs one per device at a time, of one sector |
| Checksums alone | They turn a late data write into `EIO`. An old inode has a valid checksum |
| Keep the dead node's log, and replay it again after a regression | It has the version of the late write, not the later ones |
| Leave the dead node's blocks in its slot table | Needs no protocol, but does not cover the blocks of a repeated write, which any node can free |
| Each writer redirects its own write | Entering, moving again and expiry each need their own protocol. It cannot cover a sector whose lock has moved on |
| Write to a spare, and read the highest version | No copy at the start, but only for sectors with a version, and the end still needs one |
| **The coordinator moves ranges behind a barrier** | Chosen. One operation serves all three, and needs no lock of the filesystem |

Because a move needs no lock, a replay can redirect every sector that the log names, also those that are already at home. That closes the case
in which a node dies between a repeated write and its report. Data is never moved: it is copy-on-write, so it suffices not to allocate it.

## Which writes count as repeated

A limit of 1 s for every write would flag ordinary load: 64 nodes with 16 MiB in flight each queue for 1 s on an array of 1 GB/s. The SCSI layer counts
each failed command per path in `ioerr_cnt` (`scsi_complete()`), so a slow write counts only if that has changed, or if it has reached the
command timeout. NVMe has no such counter, and keeps the 1 s.

## No preemption of the coordinator's own key

That preemption made LIO wait for the writes of open sessions. It stalls the coordinator's heartbeats, so a write of 15 s deadlocked the target. In the first
version of `late-data`, it also hung an ordinary unmount while the write was held. Format 2 omits it.

The preemption of a failed coordinator waits too, for the writes of all nodes. In `san-test.sh slow-election`, no replay followed within 30 s. So on LIO, format 2 sends a plain PREEMPT.
Other arrays keep PREEMPT AND ABORT, which can end a write however late it would be.

## When space is short

| Option | Assessment |
|---|---|
| End the oldest quarantines early, but none before 5 s | The first design. Simulator seed 5170 lost a name to a write that was 47 s late, so the stated hour was not true |
| Detect the late write by a writer stamp in each sector | The envelope has no room, and the change would still be lost |
| Use free data blocks as spare space | A replay cannot allocate: the failed node may hold the group locks |
| **Never end one early, and make the shortage rare** | Chosen. Blocks give `ENOSPC`; a replay without spare space waits, and its calls give `EIO`. An operator can end both |

Any list in a view is finite, so some load exhausts it. Three changes move that point. `mkfs` adds a spare region, since one log of 4 KiB sectors could name more than
the 3 MiB of a volume of 1 GiB. Redirections get five eighths of the view instead of a quarter. Close sectors share an entry.

Without the early release, four things that it had hidden became faults:

| Fault | Fix |
|---|---|
| Claims took withheld blocks into a pool. The next failure withheld them again, so hourly failures would never free them | Claims skip them, and pools return them at once |
| Growth could leave a reserve of only withheld blocks, and then no file could be removed | Near its reserve, a group counts its free withheld blocks |
| The space of a removed file stayed in the pool of an idle node, and was withheld with it (`enospc_before_adoption`) | On a full volume, an idle node returns its pool |
| Concurrent overwrites could have the whole reserve in their pools when the nodes failed | Only the holder of the space lock in EX takes the last 24 blocks of a group, and no more than it lacks |

The blocks of a file that a node had just removed were still withheld with its pool, whatever their number. Freed blocks beyond the limit of the pool now get their own kind of
entry, and return to their groups unused. Marking all freed blocks that way would add a commit to each reuse.

The random simulation and a chaos run corrected these guesses of the first design:

| Guess | Failure | Now |
|---|---|---|
| 4,096 withheld ranges suffice | In a chaos run, each failure added 150 fragments, and quarantines ended after 78 s on a volume of 200 TB | Gaps of up to 1 MiB are withheld first |
| A cold start has no members to wait for | Its replays run in parallel. One wrote a slot header while it was copied for another, and that write was lost | A move also waits for the commands of the cold start |

## Preallocated blocks

A write to an unwritten extent went in place, where no replay could know of it. Logging its range first costs a round trip, and the next writer still
could not use those blocks. So such a write now takes blocks of the pool and frees the preallocated ones, unless the volume is nearly full.
There it pays that round trip, and a write to withheld blocks takes new ones from the reserve.
