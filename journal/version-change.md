# Finalize and rollback

## Problem

The active version has to change while the farm runs. No crash may leave two versions active, and after
a rollback an old binary must never meet a message, a lock value or a log entry of the newer version.

## Where the prepared state lives

| Option | Result |
|---|---|
| A flag in the view record, for which the format had reserved a field | Rejected. Release 0.1.0 treats a nonzero flags field as a corrupt view. After a power cut between prepare and switch, an old node could not start the cluster although its version was still active, so boot order would matter |
| In memory, ended by an abort message or a timeout | Rejected. A member whose timeout fired could hand over to an old binary while the coordinator commits the switch |
| In memory, bound to one view: a vote in view E counts only for view E + 1 | Chosen. Any view ends the vote, and every failure of the coordinator produces a view, so a member needs no timer. An abort is a view without changes |

## Messages in transit

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Stop lock traffic, drain it, then switch | Every node waits for the slowest, and for the eviction of one that fails meanwhile. A downconversion can need further locks, so stopping new requests does not drain the old ones |
| Give every shard a new epoch in the switch view, which drops old lock messages | Costs a rebuild of all shards, and does not cover mirror updates, file lock messages or the transport, where a lost message is a hang |
| Switch first, accept both versions, and drain afterward | Chosen. No operation waits |

Release 0.1.0 held a batch of any other version until its own view matched. For a receiver that is
ahead, that never happens, so one old batch would have blocked the session until an eviction. The update
that announces the new version was also encoded in that version, and would have been dropped.

The drain asks each member whether all its old batches are acknowledged. An acknowledged batch is in the
receiver's inbox, ahead of the notice that ends the drain. A marker on every link would prove the same,
but opens a connection between every pair of nodes.

A member does not vote while it drains. Otherwise, after 1.0, 1.1, 1.0, a batch of version 1.0 could be
from a sender that is behind or from one that is ahead.

## Lock values

A layout byte in each value is not enough. An old node takes the lock in EX, changes the inode and
returns the value that it was granted, unchanged. After the next finalize that value would look current.
So the switch zeroes every value: in the client, in the master, in grants that await their mirror, and
in messages of the previous version on arrival.

## Node names

The default name, `HOSTNAME:MOUNTPOINT`, is shared by cloned machines. Refusing a duplicate was rejected,
because a node that restarts after a crash finds its own earlier incarnation in the view. Adding the
machine ID was rejected, because every node of 0.1.0 would leave a registration behind. A change
therefore checks each member as well as each registration, and the status marks duplicates.

## Results

Eight nodes on a loaded 32-core machine (load average 10 to 40), `bench farm --scale 0.02 --rate 600
--duration 15s`, three alternating runs. In the second row, the version changed every 0.6 s. No call
failed and no node was evicted.

| | Scratch p99 (ms) | Longest scratch operation (ms) |
|---|---|---|
| No change | 12.7, 12.2, 14.2 | 22, 24, 30 |
| 32, 30 and 30 changes | 14.1, 14.2, 15.2 | 33, 27, 29 |

A command took 111 to 176 ms, nearly all of it the drain: an acknowledgement waits up to 100 ms, and the
query is repeated every 50 ms. Zeroing the values blocks a node for 8.7 to 9.4 ms with 250,000 cached and
250,000 mastered locks (`LockBenchmark.DISABLED_DiscardsValuesOnAVersionChange`).

Each of these faults was put into the code, and a test failed:

| Fault | Test |
|---|---|
| The switch ignores the votes | `VersionFaultTest` |
| Nobody takes over the drain from a failed coordinator | `VersionFaultTest` |
| The view update has the new version | `VersionFaultTest` |
| A member reports its drain with unacknowledged batches | `KeepsLocksAndDeliversAnUnlockAcrossAVersionChange` |
| A grant that awaits its mirror keeps its value | `LockVersionTest` |
| No checkpoint before the vote | `RollbackLeavesNoLogEntryOfTheNewerVersion` |
