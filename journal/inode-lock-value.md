# The inode in its lock value

## Problem

A node that takes an inode lock from a writer reads the record that the writer has just written home.
A scratch file that a second node opens paid this read twice
([prefetch-and-handoff.md](prefetch-and-handoff.md)), and a `stat` of a file from another
node paid it once. The value has 64 bytes, and the fields of the record take 116 before any extent.

## Options

Only the last was built and measured.

| Option | Result |
|---|---|
| The `stat` fields only, as OCFS2 has them | Saves the read of a `stat`, but only moves that of an open to the first read of the data |
| Also one extent, and an inode without its sector until it is written | Every user of an inode would have to handle a second state |
| Also the version of the record | Chosen. The value then reproduces the sector exactly, so the cached inode is an ordinary one, for writers too |

Three timestamps take 24 bytes as nanoseconds, and size, block numbers and version are cut to 40 or 48
bits. Instead of checking each range, the encoder decodes its own result and compares. A field that a
later release adds to the inode therefore makes the value unset instead of wrong.

Directories have no value. Their attributes come from the index as well, and their inode lock is rarely
taken in EX.

## Results

Four nodes with the default injected latencies (disk 500 us, network 200 us), on a 32-core machine with
a load average of 10. One binary and one cluster, switched between the versions with `upgrade rollback`
and `finalize`. Medians in ms of three alternating runs, from Python.

| Operation | Files | Protocol 1.0 | Protocol 1.1 |
|---|---|---|---|
| `stat` of a 5,000-byte file whose writer still has the lock | 1,000 | 1.48, 1.57, 1.61 | 0.78, 0.81, 0.98 |
| The same file from a third node | 1,000 | 1.24, 1.29, 1.30 | 0.45, 0.59, 0.58 |
| Open of a new scratch file on a second node | 300 | 5.60, 5.69, 5.23 | 5.22, 5.13, 4.77 |
| Its first read, of 16 KiB | 300 | 2.35, 2.41, 2.41 | 1.81, 1.75, 1.75 |

Each row loses one disk round trip. The open is still dominated by the bucket: its commit, its home
write and its read.

## Costs and limits

- A release from EX and the grants after it are 64 bytes longer.
- A master now keeps the values of unheld inode locks, up to its limit of 131,072, at 225 bytes each.
  They compete with bucket values for that limit.
- Only a holder in EX can set a value. The first `stat` of a file that nobody has changed since the
  cluster started still reads the disk.

## A hazard

A node that is granted a value, frees the inode and keeps the lock would restore the freed inode from
that value. Every use of the lock in EX therefore clears the value, and only the downconversion sets it.
`FreedInodeIsNotRestored` fails without that line.
