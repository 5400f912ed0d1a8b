# Repair: rebuild from the records, and never overwrite what is in use

## Problem

Make any damaged volume clean without harming an undamaged file, survive an interruption, and stay
within the time and memory of the check.

## Options

Only the chosen designs were built.

| Decision | Option | Assessment |
|---|---|---|
| Structure | Fix each reported problem, and check again until clean | An unbounded number of full scans; a damaged bitmap hides inodes from the check |
| | **Find inodes and buckets by content, derive everything else** | Three scans: check, rebuild, check. A freed inode is always overwritten, so a linked inode is live whatever its bit says |
| Interruption | Log the repairs | Needs a working slot and its pools |
| | **New metadata in unclaimed units, then one sector write of the inode** | Each state is a valid input of the next run. Needs free space |
| Exclusion | The reservation and periodic views, as a cold start | Ends 5 s after the repair dies, with bitmaps half rebuilt |
| | **That, and an incompatible feature bit until the end** | Also keeps 0.1.0 out |
| Shared block | Take it from the owner that looks damaged | A stale inode looks intact, so a wrong guess harms a good file |
| | **Copy it** | The damaged file keeps another file's data, and the report says so |
| Superblock | Derive it from the device size | Loses the hash key, and fails after a growth |
| | **A backup in the padding before the first log** | Fits existing volumes, except for slot counts that leave no padding |

Salvaging buckets only if the index is damaged would not do. A stale index from before a split is
valid in itself, so every bucket that names the directory is read.

## What the random damage found

| Finding | Fix |
|---|---|
| A node overwrote an unused record with a bad checksum through its log. Replay leaves damaged sectors alone, so a crash lost the new file. At least 4 of the first 500 seeds; also in 0.1.0 | The node writes the record home before using it |
| A range that was freed twice crashed the block pool | The second range is dropped and logged |
| A damaged log header in a free slot made the slot unrecoverable, and the last member could not leave | A free slot's log is empty, so the header is overwritten |
| A wrong entry count in a slot header made the table look full, and the unmount timed out | The count is recomputed on load |
| The repair emptied slot tables but missed their old sectors if the view, the heartbeat and the first sector were all damaged. A node restarts such a sector at version 0, and replay then preferred the old one | Every table is scanned, and its written sectors are zeroed |

Two failures were errors of the test. It took a record that is free at home, but an inode in a log, for
nobody's. And it expected the last member to leave while a damaged log awaited recovery; that unmount
fails after 45 s by design.

After these fixes, seeds 1 to 5,000 passed in both scenarios: 10,000 damaged volumes, about 0.1 s each.

A volume of 200 TiB with a million files from `bench populate` and one orphan, on the stand-in of a
loaded machine, in one run: the check took 0.5 s of CPU and 56 MiB, and the repair 4.2 s of CPU, 67 MiB
and 17 s, of which 10 s wait for silence.

The files of a volume that nodes wrote to while it had wrong metadata under a valid checksum are not
verified, only that it is clean after the repair: a stale bitmap makes a node overwrite other files, and
no check of one sector can tell.

## Unlinking a damaged file

The kernel looks a name up before it unlinks it, so the lookup must succeed. Returning the real inode
number would need a reference, whose open lock would block the next file in that record forever. The
lookup returns a placeholder with record number 0 instead.

## The removal reserve

A hole punch within a block rewrites the block elsewhere and adds two extents. With 20-block files on a
full volume of 64 MiB, each file then took one extent node from the reserve, until fewer than the 24
blocks that an unlink reserves were left: one of two seeds could not unlink anything. Making such punches
fail on a full volume would have been simpler, but they now proceed while 48 blocks are free, and so
always leave 24.
