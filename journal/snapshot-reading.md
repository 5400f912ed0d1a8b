# Reading, checking and comparing snapshots

## Reading

The FUSE layer has about 26,000 lines that assume one `Filesystem` and one space of inode numbers. Descriptors of a snapshot had to survive a handover, a rejoin and a crash.

| Option | Assessment |
|---|---|
| A second `Filesystem` per snapshot, as planned | Every user of the filesystem would choose one, and 256 caches would need a common budget |
| The snapshot in the upper bits of the inode number | **Chosen.** The inode table, its saved state and file handles need no new field |

Snapshot numbers never repeat, so these inodes need no references. Each call holds the table lock in PR, and tests that its snapshot exists.
A snapshot's inode is an `Inode` without a sector, so the data cache, the checksums, read-ahead and the walk prefetcher are those of live files.

A node that loses the table lock does not know yet which snapshot ends. Dropping all pages then would empty the page cache of a backup at each expiry.
So it revokes only the names of the snapshots at once, takes the lock again, and drops the pages of those that are gone.

| Measurement | Snapshot | Comparison |
|---|---|---|
| Simulated cold walk of 1,200 small files and 32 MiB, one read per record | 82 ms | Live tree: 61 ms |
| The same with reads of 16 KiB of adjacent records | Within 10%, which a test asserts | |
| Cold `cp -a` of 2,000 files of 8 KiB and one of 64 MiB | 1.14, 1.40, 1.04 s | Live tree: 1.56, 1.83, 1.81 s |
| Hot random 16 KiB reads per second, `fio` | 175,000, 179,000, 173,000 | ext4: 192,000, 173,000, 189,000 |

The last two alternated on a busy machine, before live listings had READDIRPLUS.

After `du` over 256,000 inodes of 256 snapshots with `cache_size=64M`, the daemon had 67 MiB of anonymous memory, but counted only 11 MiB. The budget has since included the kernel's references to snapshots.

Handles of directories first gave `ESTALE` on a node that had not looked `.snapshots` up: the kernel connects such a directory by searching the listing of each parent.

## fsck

Walking each snapshot would cost 256 times the namespace. The check instead starts from the records that have copies, and reads the trees of all states of one
record a level at a time, so a shared node is read once. The result depends only on records. The check compares it with the dead lists, and the repair writes new ones from it.
With 4 million files and 6 snapshots, the check took 11.8 s.

The repair acts as a writer in the current epoch. The random tests found three mistakes in that:

- It erased the former buckets of a rebuilt directory before it had claimed them for the snapshots.
- It made such a bucket a free record with a copy, but a copy takes its directory from its origin. The origin is now an empty bucket. It cannot keep its names, which a later repair would salvage.
- It counted the copy of a rewritten inode twice.

No repair can restore what a snapshot has lost. Destroying the snapshot would lose its other files, and a lasting problem would make every later `fsck` fail.
So the repair records the loss in `first_complete_epoch`, after which it is a warning.

## Diff

The comparison runs in the command, which reads the disk without locks and asks afterward whether both snapshots still exist. In the daemon, a diff with millions of
paths would exceed `cache_size`. It took 0.43 to 0.57 s for 1,000 changes among 4 million files.

An rsync copy of 200,195 paths was equal to the new snapshot after an increment of 1,000 changes, which took 3.7 s.

Real tools on random trees of 11 to 25 paths with line feeds and invalid UTF-8 in their names showed:

- rsync 3.5 leaves the time of a directory or symbolic link that is right to the second, unless it has `--modify-window=-1`.
- restic 0.14 does not replace an existing symbolic link, so `obsolete` includes every path of the increment.
