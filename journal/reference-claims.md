# Claims of an absent mount

## Problem

The replay of a failed node releases its open locks, and only a timer of 25 s kept its open, unlinked files until it had rejoined.
No other node knew which files those were, so every limit on the timer lost data:

| Trigger | Loss |
|---|---|
| The restoration of 100,000 references took 29 s | 62,457 fsynced files |
| The files were removed within 25 s of an unrelated failure | All but 8,192 |
| The daemon was stopped for 28 s, as by a core dump | All |
| A file was removed during the absence, and a node ran out of space | That file |
| The clock of the next adopter was ahead | All |

The supervisor outlives the daemon, and its shared memory lists every inode that the kernel holds.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Write the open files to the disk | A disk command per open |
| A flag in the view that extends the period while a member restores | Covers neither a stopped daemon nor a full volume |
| The members ask the supervisor before they free a file | Exact, and a refused connection proves that the mount is gone. But it needs a second listening port, and its address on the disk |
| One member takes the open locks for the mount | Little traffic, and release 1.2.1 would respect it. But each failure, upgrade or unmount of that member opens a gap in which all locks must be taken again. It must also read each inode, since a lock on a freed record blocks the create that reuses it |
| **The supervisor sends the list to every member, and renews it** | Chosen. A member needs no state from another one, and nothing is durable |

The sender is no member and speaks no negotiated version, so the claim is an inspection call. It thus also works under protocol 1.2,
which a `ProtocolFeature` would have prevented. A member of 1.2.1 refuses the call and keeps its own timer.

The claimer is a process, because a restarted daemon is a fork of the supervisor and would inherit the sockets of a thread.
It exists only during an absence.

## What remains of the timer

A paused or isolated machine sends nothing, so the period stays, as a best effort: P3 does not count a fenced node as a holder.
The inode still records that its period has begun, which keeps repeated failures of adopters from delaying it beyond 60 s. A later adopter now
waits for up to 10 s on its own clock, instead of until a time of day. A claimed orphan gets no such mark, which saves two inode updates and one commit each.

A new member does not know of earlier claims. Making every new mount wait 4 s before it frees a shared file would have been simplest, and would have
delayed `df` in each new cluster. It waits if a registered node is absent. That misses a holder that restores its references as a member, so the new member also waits
until the coordinator has answered that it neither has nor awaits a claim. A lock that the restoring node holds would have left a gap between its admission and the grant.

## Wrong guess

The first version dropped the rest of the period of a cold start at a live upgrade, where the time in the inode had covered it.
`OrphanTest.SurvivesRestartsOfItsAdopter` failed.

## Cost

During an absence, each member gets one call per second from each absent mount, and once 12 bytes per run of adjacent records.
For 4 s after a recovery, a call that lacks space waits instead of freeing orphans.
