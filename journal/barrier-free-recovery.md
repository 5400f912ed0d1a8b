# Recovery without a barrier

A design with a model. Nothing of it is built.

## Problem

Before a replay, every member [confirms](../docs/design/quarantine.md#moving-a-range) the view that marks the victim's sectors as moving. One unreachable member
delays that until its own lease has expired, so overlapping failures add up, and each costs 6 views and several rounds of messages to all members.
Delegations, which are not built either, would use the same confirmation to drop the copies of a failed creator's files and to register the references to them.

## Design

| View | Content | Waits for |
|---|---|---|
| 1 | The eviction, as today | |
| 2 | The redirections of the replay. It frees every lock of the victim that cannot have been delegated | The victim's lease, and the masters of the locks in its log |
| 3 | It frees the other locks | The confirmation of every member, or its fencing |

| Rule | Without it, in the model |
|---|---|
| 1. The replayer redirects every logged sector whose lock the victim still holds, also if its home is up to date | A repeated write of the victim lands on a later version |
| 2. It redirects no other sector. That lock moved after the verified write to its home | The copy misses the write of the lock's new holder |
| 3. A node uses a freed lock only once it has view 2. The view notice of the lock manager gives that | It writes to the old home |
| 4. A delegate drops a grant that arrives after view 1 | It keeps a stale copy |
| 5. It confirms only after the masters have acknowledged its references | Its open file is freed |
| 6. Locks that may be delegated stay held until view 3 | It reads stale data after another node's write |
| 7. View 2 waits for no confirmation | An unreachable member blocks every lock of the victim, as today |

`spin -DOMIT=0 -run` finds no error in the 17,005 states of [the model](barrier-free-recovery.pml), and one for each omitted rule. The model has one victim, sector, writer and delegate.
It takes the masters' knowledge of the locks as exact, and omits a failure of the coordinator or the replayer, readers without locks, and leases that are about to end.

## Options

| Option | Verdict |
|---|---|
| Tell held from moved locks by the version at the home | Wrong. Equal versions mean either a moved lock or a repeated write that is still in flight, which need opposite actions |
| The victim logs each release | Exact and local, but a commit before every move of a lock costs the main job a round trip |
| **The replayer asks the masters** | Chosen. A suspect's shards move within 1 s. A proxy report is only an upper bound, but it keeps all live nodes away from the sector, so the copy is safe |
| The creator mirrors the set of its delegates, and only those confirm | At 78 files/s, of which 5% go to a second node, a creator has about 200 delegates per minute: still a barrier |
| **Two releases** | Chosen. The confirmation stays, but delays only calls on the files that the victim has just created. The request for such a lock must mark it as delegable, also in the mirrors |

## Open questions

- Each sector of a log must name its lock. Bitmaps, slot tables and log headers need a rule each.
- Two victims whose bounds both cover a sector need one redirection, so the coordinator must serialize their copies.
- `statfs` and the adoption barrier read without locks, and must read again after view 2.
- A delegate that fails must remove the [deferral mark](orphan-deadlines.md) of its file.
- A move home still needs the barrier, but no recovery may wait behind it in the coordinator's queue of moves.
