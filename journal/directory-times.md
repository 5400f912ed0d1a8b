# Exact times of a shared directory

## Problem

In 1.1.1 a writer published its time 100 ms after its commit, and readers polled the record without a
lock. `tar` on a third node then failed with "file changed as we read it" after all writes had returned.
The polling also cost 0.57 disk reads per scratch file, because the kernel's permission check in a path
walk is the same GETATTR as a `stat`.

A create cannot know whether its name will last, and the kernel caches the parent's attributes. So either
each create revokes every reader, or each GETATTR asks another node, or the creator predicts.

## Options

| Option | Cost in the main job | Verdict |
|---|---|---|
| Every change takes a lock that readers cache | Up to 256 messages per scratch file | Too many |
| Every GETATTR asks a master, and the kernel caches nothing | 6 or more messages per scratch file | Too many |
| A writer sends its time to all members and waits | No queue, but N² connections, and its own recovery | Not built; see the miss below |
| Publish scratch times under the lock every 10 s | 200 directories x 256 messages / 10 s, one per scratch file | Too many, and late |
| Lasting changes take the lock; scratch times go in batches through the coordinator | At most 10 messages per node and second | Chosen |

The lock needs no new message, so it also runs under protocol 1.1, and the old publisher is gone. Only
the lock value and the batches need protocol 1.2.

The time is stored while the bucket is locked, in the transaction of the change. Publishing after the change
would let a crash keep the name and lose the time. Publishing before the bucket is locked would let a reader
pair the new time with the old entries for good.

A scratch time that is only in memory could go back. So a starting daemon fetches all of them from a member before it
reports one, and a node that has reported one stores it after 20 s if its writer has not.

## The prediction

A create is taken for that of a scratch file only if all of these hold: it opens a regular file with
`O_RDWR`; some node has used a scratch file in that directory in the last 70 s; and this node's previous
such file there did not last. A wrong prediction is corrected before the first write, truncation, `fsync` or
`close` returns, or after 150 to 200 ms, [except in a backlog](directory-backlog.md). A prediction per process would make the first scratch file of
every process revoke all readers.

The same prediction decides the commit. Other changes start one as soon as no log entry is in flight, which
batches those of a busy node. Their calls do not wait for it: that would add a disk round trip to each of the
four or five calls with which `tar -x` makes a file.

## Numbers

All are from a machine with a load average near 100 on 32 cores, so only the counts are reliable.

| 16 nodes, `bench farm --scale 0 --rate 1250`, seconds 15 to 30, per scratch file | Before | After |
|---|---|---|
| Disk reads | 0.66 | 0.24 |
| Disk commands | 1.38 | 0.89 |
| Messages of the times lock | 0.13 | 0.07 |
| All lock messages | 5.52 | 5.49 |
| Batches of scratch times | 0 | 0.12 |
| FUSE requests | 8.79 | 8.83 |

| 8 nodes, one directory, calls per second in three alternating runs | Create | Write and rename |
|---|---|---|
| Before, with wrong times | 1,240, 1,560, 1,751 | 602, 937, 1,129 |
| Writers queue for EX, and pass it on if the time is late enough | 402, 291, 554 | 300, 311, 545 |
| Overtaken writers withdraw and read in PR together (kept) | 555, 583, 845 | 410, 540, 782 |

A wrong guess: the commit and home write at each handoff looked like the limit. An experiment without them
(731 and 863 creates/s against 757 and 557), or without waiting for the kernel's invalidation (570 and 540), gained
little. The limit is the chain of round trips, since each create reads the time for its permission check
and then writes it. Pushing the time to the readers would remove that chain.

A lost node that has the times cached now delays lasting changes until its eviction, as a reader of a
file does. Without that wait, it could report an old time for as long as its lease lasts.
