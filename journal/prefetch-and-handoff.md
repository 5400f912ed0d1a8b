# Read-ahead, stat-ahead and the handoff of a new file

All figures are from four nodes with the main job's injected latencies, on a 32-core machine that was
also compiling, so only differences within one table count.

## Reads that waited for one round trip each

| One run each | Before | After |
|---|---|---|
| Cold read of 600 MiB in 128 KiB requests | 142 MB/s | 613 MB/s |
| The same in 1 MiB requests | 424 MB/s | 700 MB/s |
| Cold `ls -l` of 5,000 files | 7.93 s | 0.52 s |

Read-ahead starts at the second consecutive read, so the main job's random tiles never trigger it.

Loading the inodes with every `readdir` was rejected without a trial: the main job lists directories of
up to 2,000 entries 200 times a second and stats none of them, and a PR request revokes the lock of a
file that is being written. Loading starts only after four lookups of uncached inodes within 10 ms of
each other, and then runs at most 16 entries ahead per lookup. It does not depend on the order of the
lookups, because `cp -a` and `diff -r` sort the names first.

## A scratch file that a second node opens

These are 5% of the scratch files, so they set the p99 of the main job. Medians of 150 files in ms,
three alternating runs, each row adding one change:

| Variant | Open on the second node | Its first read |
|---|---|---|
| Baseline | 7.12, 6.08, 6.24 | 3.20, 2.53, 2.58 |
| Write the new inode home together with its bucket | 6.46, 5.55, 5.80 | 3.09, 2.61, 2.73 |
| Write an inode home right after the first write under a grant, if another node has it open | 6.40, 5.50, 5.47 | 2.54, 2.04, 1.97 |
| Pin the bucket for 1 ms instead of 2 | 4.56, 4.37, 4.63 | 2.10, 2.01, 2.12 |

What remains is seven serial disk round trips: commit, home write and read of the bucket, read of the
inode, commit of the write, and read of the inode and of the data. Carrying the inode in its lock value
would remove two; [inode-lock-value.md](inode-lock-value.md) does that.
