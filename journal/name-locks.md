# Name locks against bucket locks

## Problem

A scratch file took its bucket in EX from the lookup to the unlink, while the kernel held its lock on the directory. Two
creators in one bucket cost a commit and a home write, so each higher rate caused a split, which stops all nodes. An overload
lengthened the holds and so caused more collisions. A bucket of a lost node stopped the directory on each node that hit it.

## Options

| Option | Verdict |
|---|---|
| More buckets from the start | [Tried before](directory-cold-start.md#what-did-not-help): no better cold start, and slow listings |
| A name lock alone; the name enters its bucket for a commit or for another node | Rejected on paper. All nodes read the bucket, so the 5% of the files that a second node opens would cost about 500 messages each, and each commit would wait for a lost reader |
| The same, but commits omit the name | A crash could undo a name that another node has seen, or that preceded an `fsync` |
| A volume-wide table of sectors, addressed by the hash | Needs no adoption, but a disk read per cold cell, and a listing after a crash cannot find its cells |
| Pending names in the creator's slot table | Chosen |

The [manual](../docs/design/architecture.md#pending-names) has the result. It differs from the starting design in these points:

- **The name is not in the inode,** but in a record that the node keeps. An insertion then needs no inode lock, and the inode
  still fits its lock value.
- **A lock value validates itself** by the version of the inode. A value survives its dead owner, so otherwise every unlink and
  rename in a bucket would need the name lock too. The owner's own unlink needs no conversion either.
- **No flag in the directory.** Any directory that has been shared can have pending names. The slot header has the flag.
- **A grant can come from a newer view** than its receiver has, which may not even know of the death whose recovery freed the
  lock. The design had missed that. A master now sends a notice first.
- **A name has no timer.** It stays pending until its file is used, another operation needs the bucket, or 40 s have passed.
- **No space is reserved for the insertion,** which may use the reserve of blocks. The [rest](open-faults.md) is a known fault.

Deleted with it: the pins of buckets and their three timers, the deferred release of a bucket, the scratch flag in its value,
and two predictions of whether the node that asks for a bucket opens a file. Early splits stay for lasting names.

## Simulated

The method is that of the [backlog](directory-backlog.md#method): 64 nodes, the farm's directories and second nodes, no CPU
time, one seed. Times are in ms.

| | Bucket locks | Name locks |
|---|---:|---:|
| 5,000/s: p99 of the first second, and from second 15 | 13.6; 3.5 | 11.5; 3.2 |
| 30,000/s: p99 of the first second, and of the fifth | 33.5; 3.6 | 16.1; 3.1 |
| The same: disk commands per file | 1.20; 0.31 | 0.65; 0.24 |
| The same: messages per file | 9.40; 5.26 | 9.46; 5.25 |
| 5,000/s with 1% lasting names: median of a scratch file, and of a lasting create | 0.52; 1.31 | 0.64; 2.09 |
| The same: messages per file | 7.7 | 10.1 |
| With 10% lasting names and 5 listings/s: the same medians | 1.40; 1.85 | 1.65; 2.54 |
| The same: median and longest listing | 7.9; 93 | 7.3; 10 |
| Only lasting names, 2,000/s in one directory: median; p99 of the first second | 4.7; 29 | 4.7; 18 |
| A node killed at 20,000/s, 4 seeds: the worst second's files; the worst p99 | 18,204; 1,938 | 19,421; 6.8 |
| A node paused, 2 seeds, after its shards have moved | 17,554; 2,760 | 19,472; 6.6 |

With name locks the lost node was chosen to have three names; with bucket locks, one file in progress. A paused node stops all
others for 0.5 s in both designs, until its shards move. Under protocol 1.1, without pins, the p99 at 5,000/s is 6 ms.

So name locks lose where lasting names mix with scratch files: such a create takes both locks, and revokes every reader of
its bucket.

## Real mounts

The main job on 64 mounts and 32 cores, with `71cb694` against its parent. These are three alternating runs on new clusters,
in ms. Each trial followed a warm-up of its own length: 10 s at 16,000/s, and 5 s at 5,000/s.

| | Bucket locks | Name locks |
|---|---|---|
| 16,000/s: p99 | 446; 29; 340 | 59; 28; 17 |
| The same: median | 10.0; 3.7; 5.5 | 4.1; 3.8; 3.0 |
| The same: p99 of the first 5 s | 2,392; 1,655; 2,015 | 1,835; 1,835; 1,737 |
| 5,000/s: p99 of the first 5 s | 291; 467; 455 | 270; 336; 266 |
| The same: p99 of the next 5 s | 10.9; 16.1; 11.6 | 12.2; 12.4; 9.7 |

**The target of 25 ms for the cold start is missed.** We had blamed the splits, but it is ten times the target without them. Each
node still loads each directory and asset once; that remainder was not profiled. No capacity search was run.

With 1 of 16 nodes killed at 6,000/s on 8 cores (`--scale 0`, the same commits, three runs each), the longest call of a survivor
took 70, 31 and 34 ms. With bucket locks it took 3,283, 22 and 75 ms, and in the first run 12 of the 15 survivors stalled for over 1 s.
Both designs completed at least 97% of the survivors' rate in every second.

With `--scale 0.25` on 16 nodes at 4,000/s, single runs an hour of other work apart had a median of 5 ms instead of 2,081.

Single runs of `bench farm --scale 0` for 15 s on 8 cores. The name-lock build also has 30 minutes of other work.

| Bucket locks; name locks | 16 nodes, 4,000/s | 16 nodes, 8,000/s | 64 nodes, 2,000/s |
|---|---|---|---|
| Median, ms | 2.5; 1.3 | 20.5; 3.0 | 1.5; 2.2 |
| p99 of the first 5 s, ms | 120; 85 | 606; 365 | 118; 130 |
| Disk commands per file | 0.36; 0.28 | 0.47; 0.23 | 0.99; 0.91 |

A file that a second node opens waits for 7.3 round trips and 2.2 disk commands, instead of 7.4 and 3.3.

## A wrong guess

The first version kept the early split of a directory for which writers queue. Each node then had to read 256 buckets per
directory once, and the median was twice that of bucket locks for seconds. A creator of a pending name now splits nothing, and
shares the directory at the second writer.

## Planted bugs

| Bug | Caught by |
|---|---|
| No wait for the adoption | `PendingNameTest.CallsThatWaitForADeadCreatorSeeItsCommittedName` |
| A value is used whatever the version of the inode | `.LookupIgnoresTheValueOfARemovedName` |
| The name lock, or the directory's lock, is released before the unlink is committed | `.RemovalThatAnotherNodeHasSeenSurvivesACrash` |
| A listing, or a lasting create, ignores pending names | `.EveryOperationSeesAPendingName` |
| The records stay in a rollback | `.RollbackUpgradeAndUnmountInsertTheName` |
| A node checks for pending names only once it has the view of the finalize | `.NodeThatLacksTheViewOfAFinalizeSeesAPendingName` |
| The same, only while the directory is shared | `.NameOutlastsTheSharingOfItsDirectory` |
| A master ignores the wildcard | `SparseLockTest.LockSurvivesTheLossOfItsHolderAndItsMaster` |
| A new master ends its wildcard without mirroring its locks | `.LossOfAMasterBlocksOnlyTheLocksThatItHolds` |
| No view notice | `.ClientKnowsThatAGrantIsFromANewerView` |
