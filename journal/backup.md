# Backup

## Problem

A copy of a mounted disk lists the members of production, with their addresses and their secret. Its mount asked the
coordinator of production for admission, was refused, took that for a preempted key, and repeated until its timeout.

## Mounting a copy

| Option | Verdict |
|---|---|
| A read-only mode of the filesystem that consults the logs, as fsck does | Not built: a second read path through every cache |
| An overlay in memory below the normal cold start | Not built: the cold start calls the coordinator first, and waits for leases that nobody holds |
| An overlay that is prepared before the node sees it | Chosen |

`open_snapshot()` replays the logs into the overlay, and writes a view without members and a new secret. The node above it
is unchanged: it knows no address to call, and no member of production can authenticate to it. It reclaims the orphans of the copy
in memory. The mount took 5.5 s, of which 5 s prove that no node uses the disk.

The kernel's read-only flag is not enough, since `mount -o remount,rw` clears it and the overlay would then acknowledge
writes that it loses. The request scheduler fails changes too.

An operator can name the original disk while it is unmounted, and mount that for writing later. The first version
polled the view every 0.5 s, and could mix two states meanwhile. Now each read is followed by one of the sector in
which the next view would begin. That doubles the round trips of a cold read; its cost was not measured.

## Recognizing a copy

A plain mount cannot simply refuse an inactive volume with members, because that is also the state after an outage.

| Evidence | Verdict |
|---|---|
| The identity of the device, stored by `mkfs` | Not built: existing volumes have none, and a copy of the stand-in's image has the same |
| The view has members, but the disk has no reservation | Used. A reservation must survive a power loss, and we assume that arrays do not copy it; no array was tried. Sends nothing |
| The coordinator lacks a key that this disk has, and this disk is inactive | Used for the stand-in, whose copy keeps the reservations. Costs production one refused call and no view |

The last misses a copy whose coordinator has changed since. That copy mounts as a volume of its own.

## Freeze

| Option | Verdict |
|---|---|
| A lock that every node holds in PR | Not built: the death of the requester would end the freeze at an unknown time during the copy |
| A field of the view | Not built: a new encoding, and a deadline in the view needs synchronized clocks |
| An inspection query to each member, with its own timer | Chosen |

`thaw` fails unless every member is still frozen, so a script learns that its copy came too late. A node asks the
coordinator after each admission, before it serves. The first version asked after `Node::start()`, which returns at once in a
restarted daemon; the test of a crash during a freeze found that.

Stores to mappings are written, but not blocked, since that would also block loads. A truncation of such a file
passes, because the kernel holds back the file's write-back until it is answered. As before a live upgrade, the flush makes a node refuse
forwarded writes for 10 s.

Under `bench farm` and `bench history` on 4 nodes of a loaded machine, 22 freezes took 45 to 121 ms each, with no failed call and no violation.
The cluster made 1 to 15 commits in the 0.7 s of each, against about 1,100 per second outside; we did not attribute them.
