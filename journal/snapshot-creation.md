# Creating a snapshot

A snapshot must be one instant across all nodes, and may delay no call by more than 1 s. [Snapshots](../docs/design/snapshots.md#creation) has the protocol and its cost.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| `freeze` | Stops calls for as long as the slowest node takes to flush |
| An epoch lock that every writer holds | A dead holder stalls all writers until its eviction |
| The epoch in every lock message, without a hold | Misses causes outside the filesystem, such as a scheduler that starts one job after another |
| Holds that end by each member's clock | Two round trips. A failure costs a retry |

- Any member creates, under a lock, so no request is forwarded to the coordinator, and a change of coordinator needs no code.
- The first round affects no call. A member that is already dead therefore costs neither a hold nor a number, and nobody gives up pending names while it holds buckets.
- No node outside the creator's view may have changed anything. A node that has read the table is in the view of the master that granted it the lock,
  so equal view epochs at the step Enter prove that without a read of the stored view.
- A member could resume right after Enter. But a write to an unlinked file passes a hold, and on a node that lacks the snapshot it would free blocks that
  the snapshot needs. So the barrier stays, and the creator gives up before the first hold can expire.
- Deferred writes end in Drain. During the hold, a waiting writer has the inode lock that this needs.
- A damaged system file counts as empty, so a lost table would restart at epoch 0, below that of existing records. A superblock bit tells the two apart.

## The model check

The cluster simulation checks each file and each partition of the namespace by itself. Reads that span the whole call would let each choose another instant, so a
snapshot counts as read at its stated creation time. Only that of an interrupted call gets the whole interval.

| Planted fault | Noticed by |
|---|---|
| The stated time is wrong by 30 ms | `NoticesASnapshotOfAnotherInstant` |
| No hold | 1 of 24 seeds |
| No insertion of pending names | `ContainsAPendingName` |

| Fault found | Frequency |
|---|---|
| A change without a spare record for its copy crashed the daemon, in two paths | 6 of 392 seeds |
| The successor of a live upgrade read the table while it held the space lock, and deadlocked on a full volume. The epoch is now handover state | 9 of 392 hung, of which 3 were traced |
| A forwarded write that had waited for space took effect after its deadline, also without snapshots | 2 of 1,356 |

A seed takes about 2 s of CPU. About 2,000 have run, of the 10,000 that were planned; the [open faults](open-faults.md) list their remaining failures.
