# Who uses the volume

## Problem

`top` named a busy node but no user or job, and only `du` through the mount could say who owned the space. At 13,000 files/s,
that takes 50 minutes for 40 million files.

## Requests

A FUSE request names a user and a thread. A hash map would allocate for each new thread, so both go into fixed tables of four-way
sets. Users have their own, so that short-lived processes cannot displace their totals. The process and its name are read from `/proc`
only for a query, and only for the threads that were active since the previous one.

In a loop of 20 million calls on an EPYC core, recording took 7.8 ns with 1 thread, 8.2 ns with 64 and 10.9 ns with 10,000 (three runs each,
within 0.2 ns). The tables have 30 KiB; their cache misses in a daemon were not measured.

## Space

The scan runs the passes of fsck with an observer, without the claims and the allocation pass. Counters per user in the slot headers would
answer at once, but would change the format and every allocation.

On a mounted volume, a logged sector can be outdated by the time it is used, and name a reused block. So the reader now prefers a
newer sector at home. The test beside writers once lost a whole unchanged directory. We did not isolate the cause, and
addressed two: a log that appears to have a gap is now salvaged, and the directories are walked up to three times while a linked
inode lacks a name, since a split can hide entries. Beside two nodes that filled the root directory, 4 of 327 scans then miscounted an
unchanged tree without these changes, and 0 of 192 with them. The times below are of a single walk.

On a shared 8-core EPYC machine, with a mounted, idle volume of 4.0 million files in 3,926 directories on tmpfs and 0.5 ms of disk latency,
three scans took 6.83, 6.94 and 6.38 s, nearly all of it CPU time, and 172 MiB. 99% of those files were empty. Files with extent trees or
extended attributes cost a further read each. The same passes [checked 40 million files](fsck.md#measurement) in 84 s of CPU.
