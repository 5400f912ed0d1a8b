# Retiring protocol 1.2 and disk format 1

## Problem

With protocol 1.4, the code would have spoken three protocols and written two disk formats. It had 28 tests of a feature of protocol 1.3 and about 100 of the
disk format, and every new mechanism would have needed a path for each. A rollback also needed format 1, so no rollback test ran with checksums, quotas or snapshots.

## Options for volumes of format 1

| Option | Outcome |
|---|---|
| Keep serving them | Rejected: the branches above, and nine known issues that only format 2 fixes |
| Convert at the first mount | Rejected: it cannot be undone, and an operator who only tries the new package would lose the way back |
| A converter in `fsck`, which edits sectors at home | Rejected without a prototype: it needs its own crash safety, and its own copies of the quota charge, the bitmap sums and the last parents |
| The live converter, run by a command as the only member | Chosen. The log and the cursor already make it resumable, and a partial conversion of 1.3.1 is the same state |

The command creates one `Incarnation` without a kernel. Its cold start replays the old logs and raises the protocol, and only then does it set the feature, so
that no release finds format 2 under protocol 1.2. The filesystem starts after that, and a `CHECK` asserts it. Its member leaves no registration, which would
later block a finalize. A mount with `-o snapshot` sets the feature only in its memory, so copies of an old volume stay readable.

The audit of reverted group headers used to precede the first allocation on format 1. It now precedes the conversion, which would give such headers valid sums.

## What failed

- The first version ended with `EAGAIN` on every crashed volume: the adoption of the dead node's slot holds a lock that the converter only tries. The live
  conversion had hidden that behind its retry after 1 s.
- A kill between the two copies of the last superblock write leaves a volume that is converted according to its backup. The test wrongly read only the first copy.
- The membership and messenger tests run at version 1.0, so they had never used a feature of protocol 1.3. Two of them had a lease of only two heartbeat intervals,
  which the lag detector takes for a slow disk; their heartbeats are now twice as frequent. Without the gates of the quarantine, ten tests that count views or
  bytes fail, and without that of the encryption the golden frames do. Those gates stay until the tests are ported.

## Left to do

- The writer of log rings of format 1, the frame versions without encryption, and the fallback of `ProgramGuard`.
- `format_volume()` still writes an empty volume of format 1, which tests convert to get the layout without a spare region.
- The conversion of a crashed volume with orphans waits 25 s for their grace period, as an unmount does.
- Release 1.2.0 is still built, since only it writes extent nodes without a spare entry, and so is 1.3.0, for its snapshots and marks.
