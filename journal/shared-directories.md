# Locking a directory that many nodes write

## Two modes instead of four

The starting design uses EX and PR for a directory with one writer, and CW and CR plus bucket locks
for several. A node that meets a directory for the first time cannot know which pair is in use, and a
wrong PR request revokes 63 CW holders. So the choice has to be stored, and once it is a flag in the
index, changed under EX, the modes add nothing: PR means "the layout and the flag are stable", and the
flag says whether buckets need their own locks. The filesystem uses only PR and EX.

## Timestamps

This is the design of release 1.1, which [exact times](directory-times.md) have replaced.

The main job spreads 2,500 scratch files/s over 200 directories and 64 nodes, so nearly every operation
is the only one of its node in that directory in that second. Estimates per second:

| Option | Cost | Verdict |
|---|---|---|
| Each writer merges its time into the inode once a second | About 2,500 EX grants, each revoking up to 63 readers | Far above 5 messages per file |
| A separate times record under a cached PR lock, merged only for net changes | 125 changes x 64 readers x 4 messages = 32,000 messages | Too many |
| Report the current time while the directory is shared | None | Wrong: the time changes when nothing did |
| Writers publish net changes to a times record; readers poll it without a lock | At most one sector read per GETATTR, 3 per node and directory | Chosen |

A sector is written atomically, so the poll needs no lock. With `default_permissions`, the daemon cannot
tell a permission check from a `stat`, so a scratch file in a rarely used job directory pays that read.

## The bucket's lock value

The design calls for a name filter. A filter saves the read only for a lookup, and the create that
follows needs the content anyway. The value holds the version and an "empty" flag instead, and a node
keeps its stale copy in case the version is unchanged. A bucket can change under the index lock in EX
without its own lock, so the value also holds an epoch from the index.

## Spreading

The first version split a contended directory by 4 at a time, from whichever node noticed. With 64
nodes, all noticed at once and each queued for the index lock in EX, at each of five levels, and every
grant made the other 63 reload the directory. The first 10 s of the main job completed 65-540 scratch
files/s instead of 5,000 (on a machine that was also compiling). A try-lock now elects one node, which
splits by 16. The next run held 4,985/s in its first 5 s, though with real-time scheduling, so the two
figures are not a clean comparison.
