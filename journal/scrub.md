# Scrub and online repair

**Problem.** Only a read found damage, and only an offline repair, with every node unmounted, corrected it.

## Traversal

| Option | Assessment |
|---|---|
| Walk the namespace | Yields paths, but a rename can move a tree behind the cursor |
| Read through the caches, under locks | Revokes the locks of writers, and verifies the cache instead of the disk |
| **Read the homes in record order, without locks** | The cursor is a record number. A concurrent change can look like damage, so each failed check is repeated under the lock |

A damaged record has no type, so the check of a directory also reads the inode of each entry. Paths come from the parent that each inode records.
Sixteen inodes are checked at once, and the state has a cursor for each: with only the lowest, a restart would repeat up to 15 large files.

## Directories

The first design had a repair for each structure, and moved unnamed files to `/lost+found`. That directory cannot be created while the root's only bucket is damaged,
and linking across directories needs the locks of a rename. Instead, one repair builds a new index over the readable buckets, and names the other children `#INODE` in place.

An inode's last parent may no longer have a name of it, if a hard link was removed there. A new name without a higher link count would then free a file that is still named.
A flag in the inode marks such files, and only they get a higher count. Counting the names in a second scan would have raced with bucket splits.

## One damaged sector

`SectorDamageTest` picks a type of structure, one of its used sectors, and a bit flip, zeros, random bytes or another sector. A third of the volumes each are idle, have lost all
nodes and the disk's power, or have lost one of two nodes. It compares every file with what the acknowledged calls wrote, writes more, scrubs with repairs and compares again.
It injects neither unreadable sectors nor old versions of a sector. In format 1 it finds wrong data, which a second test asserts.

In the first run of 10,000 seeds, 6 failed: an erased root inode gave `ESTALE` instead of `EIO`. No read returned wrong data. With that fixed, all 10,000 pass, in 31 minutes of one process.

A wrong guess: an entry of the damage list was rechecked only after a further change of its inode. A file that was repaired between the failed read and the entry then stayed listed.
