# Bucket locks against shipping operations to an owner

## Problem

In a [shared directory](shared-directories.md), the bucket moves to the node that changes it. That is free
of disk I/O only if the change cancels. A name that lasts costs the next node a commit, a home write and a
read. The alternative leaves each bucket with one *owner* and sends it the operations.

Commit `7737a41` has a prototype on top of release 1.1.0, and the next commit reverts it. **Bucket locks
stay.** Shipping is 2 to 2.8 times as fast for lasting names, but within 15% on the main job.

## What a crash requires

The inode is in the log of the requester, which must keep it: its writes and its orphan entry cost no message
only there. The entry is in the log of the owner. One transaction becomes two.

| Crash | Damage | Remedy | In the prototype |
|---|---|---|---|
| Requester, after the owner's commit | An entry without an inode | The owner only *reserves* the name, in memory. The requester returns it with its new value after its own commit | Yes |
| Requester, after its own commit | A lost name after `fsync` or `rename`, or an entry whose inode has been freed | An intent record in the requester's transaction. The owner keeps the reservations of a dead node until its replayer has sent these | No |
| Owner | The same, and two nodes can reserve one name | Nodes report their reservations and unacknowledged returns to the next owner. The owner acknowledges after its commit | No |
| Both, or a cold start | The same | Intents are ordered per name across logs, and applied before the directory is served. Replay then needs locks and free space | No |

The remedy without intent records is to wait for both commits in series. That gives back most of the gain,
so the prototype assumes them. They would share a log entry and a message batch with existing
traffic, and are free in the figures below. Also omitted: live upgrade, a node that leaves under load, and
a full volume at the owner.

## The prototype

The owner is the master of the bucket's lock, and keeps that lock. Lookups, creates, links, unlinks and
renames of files to a vacant name are shipped. Other operations take the lock, which makes the owner collect
its reservations; so do the lookups of a node that only reads. A lookup of a reserved name recalls it.

| Variant | Round trips and messages per scratch file | |
|---|---|---|
| Plain | 2, 5 | LOOKUP and CREATE ask the owner. UNLINK needs no reply |
| Reserving | 1, 3 | A negative LOOKUP reserves the name, which amounts to a lock per name |
| One owner | 1, 3 | The same, with one owner for all buckets of a directory |
| Unsplit | 1, 3 | As reserving, but contention splits no bucket |

With the reserving variant, 380 of the 395 cases of `fs_test` pass. Nine of the others assert how bucket locks
work, three kill a node, and three find that a directory's time can take 1.05 s to show instead of 1 s.

## Method

`scripts/measure-shipping.py` of that commit runs the variants alternately, three times, on a virtual machine with 8
cores and Linux 7.3. Each run has a new cluster, verifies its data and ends with a clean `fsck`. Cells are the median and
the range. Messages include those of shipping, and disk commands include heartbeats.

The host took up to 47% of the busy CPU time from the runs that left cores idle: those of 8 nodes with latency,
and `farm`. Their times prove only large differences. It took at most 10% from the others.

## Scratch files

`bench scratch-shared --duration 5s`, files per second:

| Nodes, injected latency | Bucket locks | Plain | Reserving | One owner |
|---|---|---|---|---|
| 8, default | 4,843 (2,831-5,495) | 4,266 (2,229-4,338) | 5,750 (3,483-6,145) | 6,793 (5,468-7,950) |
| 8, none | 7,927 (7,075-8,400) | 7,245 (6,695-8,064) | 8,600 (8,280-8,655) | 9,294 (8,920-9,546) |
| 64, default | 9,344 (8,744-9,627) | 7,783 (7,480-8,216) | 9,491 (9,237-10,523) | 14,416 (12,800-14,940) |
| 64, none | 10,451 (9,520-11,269) | 9,663 (9,475-10,810) | 11,937 (11,264-12,170) | 17,560 (16,908-17,792) |
| Messages per file in the last row | 3.18 | 4.93 | 2.96 | 2.96 |
| Disk commands per file in the last row | 0.32 | 0.24 | 0.20 | 0.14 |

We first took the last column for a win of shipping. But it sends as many messages as the column before it, only
all to one node. Bucket locks gain the same from fewer lock masters, presumably because a busy master handles several
messages per wakeup. With 64 nodes and no latency:

| 63 masters | 16 | 4 | 1 | Shipping to one owner |
|---|---|---|---|---|
| 9,204 (9,194-12,079) | 9,821 (9,815-12,066) | 12,880 (12,401-16,100) | 17,455 (14,113-17,965) | 16,585 (15,695-16,624) |

These nodes share their cores. On separate machines, a wakeup takes no CPU time from another node. The cost of
fewer masters at a death or an upgrade was not measured.

## The main job

`bench farm --scale 0.05 --duration 10s --warm-up 8s`, default latencies. The counts include the background load.

| Nodes, files/s | Variant | Scratch p99, ms | Messages per file | Disk commands per file |
|---|---|---|---|---|
| 16, 1,250 | Bucket locks | 21.0 (13.6-29.4) | 7.3 | 2.1 |
| | Plain | 18.9 (18.9-34.8) | 8.7 | 2.2 |
| | Reserving | 19.7 (16.4-69.6) | 6.9 | 2.2 |
| | One owner | 24.6 (16.4-30.7) | 7.1 | 2.3 |
| 64, 2,000 | Bucket locks | 24.3 (20.2-25.3) | 7.6 | 2.6 |
| | Reserving | 53.8 (36.9-76.8) | 15.3 | 7.8 |
| | One owner | 98.3 (41.0-109) | 19.7 | 11.9 |
| 64, 2,000, second series | Bucket locks | 21.8 (19.2-22.8) | 7.6 | 2.6 |
| | Unsplit | 19.7 (17.9-22.0) | 7.5 | 2.3 |

The loss at 64 nodes was our mistake: the owner kept the rule that splits a contended directory, and it sees
the contention of all nodes. Reserved names do not conflict within a bucket, so the unsplit variant drops that rule.

The farm's scratch files at full speed (`bench unlink-storm --threads 1`, 64 nodes) reach 6,152/s
(6,129-7,270) unsplit, against 5,377 (5,331-5,542). In an earlier series, four masters took bucket locks from 5,537
(4,818-5,972) to 7,786 (7,377-8,017).

## Lasting names

`bench names-shared --files 5000` of that commit, 8 nodes, default latencies, in a directory that is already split.
Operations per second, then messages and disk commands per operation:

| Operation | Bucket locks | Plain | Reserving | One owner |
|---|---|---|---|---|
| Create an empty file | 3,202 (3,201-3,422)<br>8.6, 2.9 | 4,297 (4,045-5,674)<br>9.5, 0.28 | 8,840 (8,064-9,236)<br>7.3, 0.09 | 6,658 (3,207-7,323)<br>7.1, 0.07 |
| Write 4 KiB in a private directory and rename it in | 1,155 (1,121-1,395)<br>12.7, 6.8 | 1,395 (1,347-2,123)<br>9.5, 3.6 | 2,378 (1,940-2,381)<br>7.8, 3.4 | 1,369 (839-1,586)<br>7.6, 3.4 |
| Read it on any node | 2,660 (2,097-2,794)<br>9.1, 2.0 | 1,951 (1,759-2,699)<br>8.8, 2.0 | 2,622 (1,937-2,712)<br>8.7, 2.0 | 2,108 (1,229-2,155)<br>9.1, 1.9 |
| Unlink an empty file on any node | 1,881 (1,551-2,077)<br>22.4, 4.6 | 2,248 (1,690-2,528)<br>21.7, 1.4 | 2,092 (1,405-2,496)<br>21.7, 1.5 | 2,070 (1,147-2,250)<br>20.8, 1.3 |

## Decision

Shipping wins where many nodes add lasting names to one directory, because no bucket passes through the disk. The
farm does that 10 times per second, and bucket locks allow over 1,000. On scratch files, a pinned bucket lock already
costs the one round trip and three messages of the best variant.

The price would be a new protocol version, a new log record, and a recovery in which logs depend on each other.
Today each log replays alone and takes no lock. The reserving, unsplit variant is the one to complete if a workload
needs thousands of lasting names per second in one directory.
