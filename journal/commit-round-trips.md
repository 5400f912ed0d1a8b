# Commits in one round trip

## Problem

Release 1.3.1 writes new blocks before their log entry, because [a replay cannot tell a torn block from a damaged one](bugs/two_damaged_sectors_undo_write.md).
So a small write, and each change of a directory whose bucket has a block, took two disk round trips (D).

The regression of `tar -x` with `durability=close`, from 2 D to 5 D per file, has two causes:

| Cause | Cost | Now |
|---|---|---|
| The create and the first write have blocks | 2 D | Removed. At a disk latency of 5 ms, a file took 28.4 ms with 1.3.1 and takes 18.2 ms |
| Since `774fda3d`, the intent comes with the first write instead of the create, so that no loss can pass for an empty file | 1 D | Kept, since it prevents a silent loss |

The first guess was that the blocks explained all of it. Only the comparison with 1.3.0 below showed the third commit.

## Options

A dropped write and an unexecuted one leave the same disk. A commit in one D therefore needs a second copy of its data, in sectors whose old state is recognizable.

| Option | Commands | Bytes | Outcome |
|---|---|---|---|
| Blocks first (1.3.1) | 3, in 2 D | 1 × | Stays for large commits |
| Hashes and parity (1.3.0) | 3 | 1 × | Two damaged sectors, or one dropped write, undo a returned write |
| A data ring: one copy in pool blocks that are initialized as log sectors | 4 | 2 × | Only its writes were built, in commit `f23ba7cb`. It needs an allocation, a fallback on a full volume, its own rules for late writes, and four outcomes in the replay |
| **Blocks inside the entry** | 3 | 3 ×, less after [compression](log-bytes.md) | Chosen. The entry alone decides, as before, and the replay rewrites the blocks |

`scripts/compare-commit-designs.sh` in that commit ran three times on an idle machine with 32 cores: 16 nodes, D = 0.5 ms, `-O2` without profiles, incompressible data.
The figures are medians. "Limited" is a disk of 100 MiB/s, which `bench farm --scale 0.25 --rate 1250` saturates, so its latencies show only who overloads it more.

| Design and size limit | Writes/s: 4; 32; 64 KiB | Limited: 32; 64 KiB | `tar -x`, ms per file: default; `close` | Limited farm, p50 in ms: scratch (range); frame |
|---|---|---|---|---|
| Blocks first | 724; 636; 599 | 535; 449 | 5.57; 3.86 | 520 (324-520); 1,425 |
| In the entry, 20 KiB | 1,117; 639; 612 | 528; 431 | 4.40; 2.71 | 133 (130-154); 1,147 |
| **In the entry, 40 KiB** | 1,171; 1,024; 633 | 494; 446 | 4.43; 2.67 | 133 (131-385); 1,163 |
| In the entry, 80 KiB | 1,187; 1,032; 895 | 495; 321 | 4.36; 2.63 | 3,506 (3,473-3,703); 4,588 |
| Ring, 40 KiB | 1,168; 1,042; 611 | 610; 442 | 4.51; 2.81 | 133 (131-438); 1,163 |
| Ring, 256 KiB | 1,146; 1,030; 939 | 606; 425 | 4.53; 2.85 | 2,556 (2,523-2,720); 4,522 |

All rows but the first have compression, which is probably why the saturated farm is better than with the blocks first.

The ring's advantage is for large commits, and neither design can afford those: once the 64 KiB writes of frames are copied, the farm collapses on a limited disk.
Below that the two are equal, except for a stream of 32 KiB writes on a limited disk, where the ring is 23% faster and the entry 8% slower than before.
The entry needs one command less and no new space, so it wins.

On 2 nodes of the same idle machine, `dd bs=4k count=3000` and `tar -x` of `/usr/include/linux` alternated three times, both builds with the profiles of 1.3.0:

| | 1.3.0 | `1dff2db0` | Target |
|---|---|---|---|
| Writes/s, zeros | 1,410, 1,439, 1,408 | 1,428, 1,417, 1,362 | 1,400 |
| Writes/s, random data | 1,412, 1,443, 1,401 | 1,290, 1,220, 1,194 | 1,400 |
| `tar -x`, ms per file | 3.92, 3.91, 4.11 | 3.97, 4.15, 4.11 | 5 |
| The same with `durability=close` | 1.67, 1.65, 1.74 | 2.42, 2.58, 2.53 | 2.5 |

## Rules

*Invariant:* a complete entry contains its blocks, or they were durable before it was written.

| Case | Rule |
|---|---|
| Another node has reused the blocks | That needs a home write, which proves the entry durable. The replay rewrites only the blocks of unproven entries |
| A home of the entry is damaged | It may have been written, so the blocks stay. A torn one then gives `EIO`. That needs a crash within the commit and damage, and is the one case that is worse than in 1.3.1. Blocks without checksums, and entries that replace a damaged sector, keep the old order |
| A block's write arrives late | It has the same content, and the quarantine withholds the block |
| A repair finds no log header | The log may have been closed long ago, so no block is rewritten |
| A rollback | 1.3.1 parses every entry in the ring, also trimmed ones, and would reject an unknown field. It skips a compressed entry, so blocks are only in those. A new log identifier was the alternative, but receipts name the log |
| Nobody waits for the commit, or the ring is half full | The old order |

`EmbeddedBlocksTest` replays all 729 combinations of old, new and damaged parts of the three commands. The blocks never affect the outcome.

## Left to do

- Writes of 64 KiB, and so frames, still take 2 D. A limit that follows the load of the disk could give them 40% more on an idle one.
- Incompressible writes of 4 KiB miss 1,400/s. In a large file each one also embeds an extent node, and so sends 26 kB. The daemon's profile has no hot spot.
