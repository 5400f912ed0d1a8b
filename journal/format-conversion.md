# Converting a mounted volume to disk format 2

**Problem.** A farm cannot unmount for a conversion, nor rewrite 200 TB. Any node can fail during it, and a rollback must work until it begins, and never after.

## The feature

Each structure shows its own layout, and every reader accepts both. So members can learn of the feature at different times, and an unconverted or
damaged record is harmless. Only the writers test it.

- **A rollback races with it.** The enabling node holds the mutex that its vote on a rollback needs, and a cancelled command does not cancel the write.
- **Only the backup superblock has it,** after a crash. A node could fall back to that copy under protocol 1.2, so a vote reads the backup too.
- **A member misses it,** and creates files of format 1 behind the scan. So the scan waits until each member has read the superblock and written a
  checkpoint, or has left and been replayed. The queries of a growth do that. A lock that members hold in PR would need no message, but it would have to
  exist under protocol 1.2 and pass through a live upgrade to 1.2.1.

## The scan

| Option | Result |
|---|---|
| None: each change converts its inode | Old files would have no parent, by which a damage report names them |
| Convert inodes in record order | Sequential, but it does not find parents either |
| Walk the tree from the root | A renamed directory can move behind the walk, and the cursor is a stack |
| **Find directories in record order, and convert their files** | A directory never changes its record, a rename converts the file, and the cursor is one number |

The coordinator stores the cursor each second in a system file. It does not stop if it loses its role, since every step may run twice.

**Measured** with `release_volume_converts_under_load.py --long`, on 8 nodes of one busy machine: release 1.2.1 wrote 41,600 names, the farm workload ran at
400 scratch files/s, and the coordinator was killed after 30%. No call failed, the tree compared equal, and fsck was clean.

**Not done.** One directory with millions of files restarts from its first name after an interruption. A directory's scan ends at its first damaged bucket.
