# Owners: state through the network

## Problem

The 5% of the scratch files that a second node opens are the p99 of the main job. Each of their handoffs
was a commit, a home write and often a read. After the fixes of sizes and directory times,
`scripts/measure-serial-waits.py` counted 20.6 round trips (N) and 5.4 disk commands (D) in series, against
a budget of 6 N + 2.5 D. A scratch file took 0.70 disk commands, against 0.35.

## Options

| Option | Verdict |
|---|---|
| A seventh lock mode | Changes the numbering on the wire, the mirrors and the handover state |
| Release after the commit, and trust the lock value | A lost value leaves a reader with the stale home |
| Pass EX without a home write | A replay takes no locks, so it could overwrite the home write of the next holder |
| Forward the lookup and the read to the creator | Each permission check of the kernel would be a round trip |
| The owner holds PW, which admits PR while the master has the value | Chosen |

With PW, the fallback needs no code: without the value, PW conflicts with PR as it always did, and mirrors and proxy
reports already carry it. Only the tightening of proxy modes had to change, in both directions: it would have lowered
a dead owner to PR, and a dead reader to CR. A version change discards the values, so no node becomes an owner
between its checkpoint for that change and the next view.

The starting design missed that the second node usually asks for the bucket in EX, because a lookup does not say
whether a create follows. Such a request is therefore marked, and the master lowers it to PR if there is an owner.
If the other node does create a name, it pays a conversion, and the first file loses its privacy. A score stops the
prediction while that happens: in the directed test, at most 6 of 24 collisions are mispredicted. Its effect on 64
nodes was not measured.

## Changes

A creates the file and B opens it. The gains in waits are read from traces; the changes were only measured together.

| Change | Gain per such file |
|---|---|
| A stays the owner of the bucket and of the inode for B's open | 1 D, and 2 home writes |
| The bucket value marks a scratch name, so B requests its watch lock with the other two | 1 N in the unlink |
| The write lowers the inode lock with its commit, and B requests it when the data arrives | 1 D, 1 home write, and 1 to 1.5 N |
| The write pushes its data | 1 D, which is a read |
| An unlink whose name was committed releases the bucket after the next commit | 1 commit, also for an unrelated file that a commit caught |

Ping-pong gets the push, but keeps its home write, since the next node writes. No prediction became pointless: an
owner saves the home write, and a prediction the callback.

A count by kind then showed that 0.05 home writes and many of the commits per scratch file were the usage counters for
`statfs`, whose samples caught scratch files. A usage that was true within the last 100 ms is now left alone. A
checkpoint can still write a sample home, which then shows for up to 0.18 s.

## Numbers

16 nodes on a machine with a load average of 20 to 100, so only the counts are reliable. Single runs.

| | Before | Owners and pushes | Also the usage |
|---|---|---|---|
| Serial waits | 20.6 N + 5.4 D | 10.3 to 11.3 N + 3.2 D | 8.3 N + 3.3 D |
| Disk commands per scratch file at 2,500/s, `--scale 0`, seconds 10 to 20 | 0.70 | 0.46 | |
| The same, seconds 30 to 60 | | 0.38 | 0.32 |

The columns also differ by other work of the same hour. In particular, a name that lasts 100 ms takes the times lock, which
costs the next calls of all nodes a round trip each. At 20 ms per round trip that inflates the first two counts of N.

The budget of serial waits is missed. The best traced file takes 1 N to create, 3 N + 1 D to open, 1 N to unlink, 1 N + 1 D to
write and up to 1 N to read. The third D is in the create: the directory of that script has one bucket, so each
create waits for the home write of the previous file's unlink. The callback could name the requester, so that A tells it the inode
number before the commit. That would overlap the third N of the open, and was not built.

## What is left

- A bucket value holds 46 bytes: one name of up to 32 bytes. An inode value holds one extent and no ACL. Anything
  larger takes the home write and the read.
- A callback for PR that crosses an unasked release to PW makes the owner write home needlessly.

## Planted bugs

| Bug | Caught by |
|---|---|
| An owner admits readers without the value | `LockOwnerTest.LostValueMakesAReaderWaitForTheHomeWrite` |
| A proxy mode beside a reader is lowered to PR | `LockOwnerTest.ProxyReportsPreserveAnOwnerBesideAReader` |
| A push is used whatever its version | `OwnershipTest.IgnoresAPushThatALaterWriteHasOutdated` |
| The owner of an inode, or of a bucket, releases it without the home write | `OwnershipTest.RecordsAreAtHomeBeforeAnotherNodeHasThemExclusively`, written after the crash tests had missed both |
