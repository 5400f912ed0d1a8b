# fsck: scan order and the record of ownership

## Problem

Check 40 million files on 200 TB in 8 GiB, and a nearly empty volume in seconds, without trusting
any structure.

## Options

Only the chosen design was built; the figures of the others are arithmetic.

| Decision | Option | Cost |
|---|---|---|
| Reading inodes | Follow each directory entry | 40 million random reads |
| | **Scan the allocated records, then walk the directories against summaries** | 1 MiB reads; 20 bytes per inode |
| Ownership | One bit per block | 6.25 GiB for 200 TiB whatever the file count, and no owner to name |
| | **Sorted ranges per group** | 16 bytes per extent; names both owners of a block |

The ranges lose above about 250 million extents, where they exceed 8 GiB. Checking a subset of the
groups per scan would bound that, and is not built.

## Measurement

A scratch `BlockDevice` computed each sector of a 200 TiB volume from its offset: 201,201 directories
in a tree of degree 10, each with 200 files of 4 interleaved extents of 1 MiB. fsck counted 40,240,200
files and no leak, with 639,895 reads (26 GiB), 84 s of CPU including the generator, and a peak
resident size of 5,307 MiB. The structures themselves take 3.8 GiB; the rest is presumably the slack
of growing vectors. The generator left the slot counters unset, and fsck reported exactly those two.

## Termination on damage

A recursive walk of extent nodes would need a visited set. Descending one level at a time needs
none: keys must ascend across a level and each node must start with the key of its reference, so no
node is reached twice. A directory is entered at its first entry only, which ends cycles.
