# A stale bitmap let new files overwrite old ones

**Found by** a developer of the repair, a model.

**Symptom.** After the disk had lost the writes of the bitmaps and group headers, all 20 MiB of a file were those of a later one.

**Cause.** A sector from an earlier time has a valid checksum, and nothing else records its version after the checkpoint.

**Fix.** In format 2, the group header has 48 sums for each bitmap, and a copy in the last record of the group, far from the bitmaps. The copy with more
changes counts. A node verifies a region before it claims from it, and skips the group on a mismatch. Format 1 has no room for either.

| Option | Why not |
|---|---|
| Data checksums alone | They report the loss after the overwrite |
| One sum for the bitmap | Each refill would read 1.7 MB on a volume of 200 TB, instead of at most 35 KB |
| Sums of sector versions | A version is assigned at the commit, and not at all if changes cancel. A hash of the content is known at the change, also to the repair |
| The copy in an allocated record | A damaged or stale header could not name it |
| Setting the bit of the last record | It would initialize the whole record bitmap. Claims start at the lowest address, so leaving one record free has the same effect |

**Cost.** A claim or return reads the copy together with the header, logs 0.8 KB more, and writes one more sector home. Scratch files rarely cause either.
A loss of the writes to the bitmap, the header and the copy together remains undetected.

**Test.** `GroupHeaderTest`, and the scenario `stale_bitmap_overwrites_files`.

## What remains

A home write is now [read back](lost_inode_write_reverts_file.md), so a write that the disk drops is repeated. That also covers a converted group whose last record is in use, and which
therefore has no copy of its header. Moving that record would change an inode number, and format 1 has no other unused sector in a group.

What is left needs sectors that revert after they were read back: the bitmap and every copy of its header, or a slot table and its header. They are then a valid earlier state, which only
a version in a further sector could expose, and that sector can revert with them. `GroupHeaderTest.StaleBitmapWithBothStaleHeadersIsNotUsed` is the expected failure.
