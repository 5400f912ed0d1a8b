# Preallocation, and overwrites on a full volume

## Problem

In 1.1.1 `fallocate` only compared the holes of its range with the free space, and every write needed
new blocks. Once another node had filled the volume, writes to a preallocated file and overwrites of a
written one failed with `ENOSPC`, and a linker that stored into a mapping produced a corrupt program.

A reserve for the blocks in flight is not enough. Each overwrite can split an extent, and nodes never
merge, so the tree grows for good: by 1% of a large file (20 bytes per block in half-full leaves), and by
5% of a file of 19 blocks, whose extents no longer fit its inode.

## Options for the overwrite

Only the last was built. The figures of the others are computed.

| Option | Against it |
|---|---|
| Reserve the worst-case tree | 2 to 10 TB of 200 TB, and a volume that is full at the upgrade has no such reserve |
| Write in place | A crash tears the write (P5) |
| Put the data in the log | A write is 1 MiB and so is the log; a new log format |
| Write to borrowed blocks, checkpoint, and write again to the original ones | Twice the data and a checkpoint, on a full volume only |

The second step is an ordinary copy-on-write whose target happens to be the old location, so it needs no
format change and works under protocol 1.1. Between the steps the original blocks are listed as free in
the slot table, so a crash leaves the first result and no leak. The borrower holds the space lock, which
makes a node that finds the reserve empty wait for it instead of failing.

Two leaks of the reserve had to be closed:

- A crash between the steps, or a changed leaf, takes blocks from the reserve of one group and frees
  others in another, which an append then took. Growth now also respects the total that `statfs` reports.
- The pool of a failed node can hold borrowed blocks. Its adopter treats them as reserve, and an
  overwrite waits up to 30 s for blocks that the slot headers show and the groups lack.

## Options for `fallocate`

| Option | Against it |
|---|---|
| Write zeros | No format change, but minutes per TiB, and no `KEEP_SIZE` |
| A count of reserved blocks in the inode | Needs the ranges anyway, and an exact global count, which pools avoid |
| Unwritten extents (built) | 1.1.1 cannot read them |

A write to an unwritten extent goes in place, which is atomic because the blocks read as zeros until the
commit. It splits the extent, though. On a full volume it therefore also writes zeros from the start of
its aligned MiB, as ext4 does when a split fails, which bounds the nodes at about 1/2,048 of the data. The
group reserve grew by that share: 0.05%.

The flag is set by the first call, not by the finalize, so a volume that never preallocates can always roll
back. Mapped pages reserve in memory instead: a load from a sparse file must not allocate for good.

## A low reserve

Two writes still took a block from the reserve for good. The first step of an overwrite could split a full leaf, which the second now merges again.
A write to an unwritten extent in a full node took one too: 400 such files on a volume of 64 MiB made an overwrite of 1 MiB fail. While the reserve
is low, such a write now fills its whole extent with zeros, so it adds none. That check reads the slot headers, on a full volume only. Extents
past the end of the file and mapped holes can still split a node.

## Cost

| Case | Cost |
|---|---|
| Scratch file, read-only open | None |
| Refill of a pool | One read of the slot headers: at most every 10 s while 1/16 of the volume is free |
| First growth after an adoption or a live upgrade | One such read |
| Overwrite on a full volume | Twice the data, 2 commits and a checkpoint; at most one failed recall per second and node |
| First `fallocate` of an incarnation | One lock, one read and two writes of the superblock |
| `fallocate` | 1 bitmap sector per 15 MiB, logged and written home. 1 TiB took 1.2 s on a loaded machine; 10.9 s in steps of one pool batch and single bits |

## The last users of the reserve

- A reservation for mapped holes had one node per 64 blocks, but each store can split a full leaf, and appends leave every leaf full. It now has the bound of cached data, and releases one block
  for each node that the tree gains. Reserving a node per hole without counting would have doubled it.
- A punch within a block is an overwrite with zeros, so at a low reserve it now takes that path. So do the ends of a zeroed range.
- In format 2, an inode flag allows written zeros past the end, so a full leaf of 1.2.0 needs no split. In format 1, the `fsck` of 1.2.1 would extend such a file.
