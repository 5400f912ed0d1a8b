# The records of disk format 2

**Problem.** Checksums, write intents, quotas and snapshots need 32 more bytes in an inode and 8 in every other record. A full inode of format 1
has 18 extents and no free byte, and neither has a full bucket or a 64-byte lock value. A volume must convert while it is mounted, also when it is full.

## The inode

| Option | Result |
|---|---|
| Shrink the root to 16 extents | A root of 17 or 18 must move to a new block. The conversion can then fail with `ENOSPC`, and a truncation or a write intent cannot count on the new layout |
| Pack the header into the old 116 bytes | The best packing had 122 bytes, with fields sharing bytes by state and none to spare. Only 48-bit seconds would have fitted, which change stored times |
| Optional sections for holes, owners and attributes | Usually 98 bytes, but the worst case still does not fit |
| **Append 32 bytes, and compact a full root** | An old extent has no birth epoch and a key of 50 bits, so 16 bytes hold it |

So any commit converts an inode in place, and the extent tree knows nothing of the conversion. A root with checksums has 332 bytes, which cover 308 KiB.
A bucket has its history where an inline bucket had the block number 0, and an index in reserved bytes. They need no conversion at all.

The design had a layout bit in the envelope's type. A flag in the payload needed no change in the log, in replay or in any test of a type.

## Lock values

An owner keeps its record from its home only if the lock value is complete, and a scratch file's reader depends on that. With its first checksum,
no inode fitted 64 bytes: `OwnershipTest.ScratchFileReachesItsReaderInMessages` failed on all 8 seeds. Dropping zero bytes would have left an
estimated 65 for an empty file. So a value now has up to 512 bytes, on the heap. A lock without a value has 24 bytes for it instead of 64.
A report of 4,096 such values would exceed a message, so reports are also split by size.

## System files

The design had system inodes, each stored twice. The damage list and the cursors can be computed again, so one copy suffices. Record 0 was never
used and has a fixed home, so they need neither a free record nor a write of the superblock. That matters for cursors: the superblock bypasses the
log, and a late copy of a periodic write could undo a growth.

**A mistake.** For a few minutes `decode_inode_value()` had an empty superblock as its default argument, so that callers could change one by one. One did not, and divided by zero.
