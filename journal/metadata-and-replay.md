# Single-sector metadata, and copy-on-write for everything else

## Problem

A downconversion must write home only what its lock covers, and replay of a dead node's log runs
without locks while survivors keep writing. Replay must therefore decide, per logged block, whether
the home copy is older. A torn block, a block reused for data and a block never written have no
trustworthy version.

## Options

These were compared on paper, in disk round trips (0.5 ms each in the main job). Only the last was
built.

| Option | Round trips per dirty downconversion | Why not |
|---|---|---|
| Checkpoint the whole log, as OCFS2 does | 3 or more, growing with the log | It is the cause of OCFS2's 25 files/s in one shared directory |
| Write home, then log a revocation, as GFS2 does | 3 | One more serial write on the path of every contended lock |
| A versioned root sector per lock, written after the lock's other blocks | 3 with other blocks, else 2 | Freed metadata blocks need a second rule, and roots still need space that is never reused |
| A version in each sector of a multi-sector block | 2 | Solves tearing, but not reuse as data |
| Every in-place structure is one sector at a fixed address; the rest is copy-on-write | 2 | Chosen |

A first idea, "apply the log if the home block fails its checksum", is wrong: the torn block can be a
survivor's write in progress, which the dead node's older copy would then overwrite.

The price is a static record table (0.8% of a large volume, never initialized), and a new 4 KiB block
for each commit that changes a large bucket or an extent node.

## One running transaction

Transactions are not objects. Operations change cached objects without suspending, and a commit
encodes whatever is dirty and compares it with the last logged content. A create and an unlink between
two commits cancel without any special case. For that, a free record has no content, and generations
are random instead of counted in the record. A stale descriptor on a fenced node matches a new file
with probability 2^-32.

## Verifying data in one round trip

Data goes out together with the log entry that holds its checksum. Replay verifies the entries that no
later entry vouches for. Two hazards turned up while writing this down:

1. The node frees and reuses a block that an unverified entry refers to. Freed blocks wait in
   quarantine until a durable entry or a checkpoint vouches for the freeing transaction.
2. The inode moves to another node, which frees and reuses the block, and then the first node dies.
   Its last entry would fail verification although it was acknowledged. An extra log write on each
   downconversion would fix that at one more round trip. Instead, replay treats an entry as durable if
   any of its sectors has reached home, since a sector goes home only after its entry is durable, and
   the lock cannot move before that.

Appending in place to the last block would save an allocation, but needs ordering between overlapping
writes of pipelined commits. It was not built.
