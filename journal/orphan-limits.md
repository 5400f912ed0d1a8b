# Orphans without a limit

## Three faults

| Fault | Cause | Fix |
|---|---|---|
| Freeing 117,000 orphans took minutes | Each finished orphan woke all the waiting ones | A semaphore that wakes one. Adopted orphans have their own, and do not throttle creation |
| At the limit, calls never returned | From reading, since two runs of 1.1.1's code did not hang: a refill of the block pool takes one bitmap sector per step when the table is crowded. The callers at the limit returned the pool between the steps | They ask the task that refills to return it |
| `unlink` failed after 60 s | Other nodes can keep more files open than the unlinker's table has entries | The table grows |

120,000 orphans of a killed node were free 12.0 s after the kill, at a load average of 100 on 32 cores. About 4 s
of that is its eviction. The slowest create on the survivor took 0.6 s.

## Where further orphans go

| Option | Verdict |
|---|---|
| The table of a holder, or of a vacant slot | Only moves the limit, and a small volume has no vacant slot |
| List a range of records, and scan it for inodes without links | A free record may contain such an inode, which would be freed twice |
| A chain through the inodes, as in ext4 | Removing one needs the inode lock of its neighbor |
| Records that hold further sectors of the table | Chosen: the log, adoption and fsck treat them as any other sector |

A background task keeps orphans below three eighths of the capacity, so the existing limits of a half and
more are not reached. That takes one record per 10 orphans above 23,000, or above 92,000 from 1 TiB. A scratch
file pays nothing. With 81,000 files that another node held open, on a volume whose table has 61,000 entries,
the slowest `unlink` took 28 ms.

Release 1.1.1 cannot read the new entry, so it needs protocol 1.2, and a rollback is refused while one exists. A
disk feature flag would have outlived the orphans.

## Lookups of a name that is being replaced

A lookup releases the bucket before it locks the inode, so that a dead holder of the inode blocks no other
name. It repeated that until the inode still had a link, which can fail forever. The second attempt now keeps the
bucket, a create that finds the name uses the bucket that it holds, and a rename accepts a changed entry unless
a directory is involved. Nine processes that recreate one lock file now wait at most 0.09 s in `open` or `stat`.
