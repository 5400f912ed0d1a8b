# What a scratch file sends to the array

## Problem

On separate machines, the link of the array limited 256 nodes to less than 20,000 scratch files/s. It received four commands and 8 kB per file.

## Every byte and command

`strace` of the stand-in's `pread` and `pwrite` for 10 s of `bench farm --scale 0 --rate 1250` on 16 nodes, by the region of the offset. One run each, on a busy machine.
The figures are per scratch file, and exclude the headers of the transport.

| Writes | 1.3.1: commands; bytes | Now | Cause |
|---|---|---|---|
| Log ring, metadata | 3.99; 4,309 | 3.82; about 2,000 | The create and the unlink, two copies each. Concurrent calls share a commit |
| Log ring, embedded blocks | | None; about 1,050 | The data of second-node files of up to 40 KiB, for [one round trip less](commit-round-trips.md) |
| Data blocks | 0.05; 2,061 | 0.05; 2,089 | The 5% that a second node opens, with 40 KiB each |
| Records | 0.05; 33 | 0.05; 41 | Checkpoints and moving locks. Most records are freed and reused between two checkpoints |
| Slot header and table | 0.05; 110 | 0.08; 143 | Checkpoints |
| Log header, heartbeat | 0.04; 20 | 0.04; 20 | Per node and second, not per file |
| **All writes** | **4.18; 6,531** | **4.03; 5,370** | |
| All reads | 0.31; 702 | 0.34; 728 | Records of other nodes and the read-back of homes (0.28), and long-lived files (525 bytes) |

The two parts of the ring are separated by calculation, from the sectors per entry below. A file that stays on its node has only the first row.

An entry of 1.3.1 had 847 bytes and took 2.14 sectors, over 10,397 entries of the same job on 8 nodes:

| Part | Updates per entry | Bytes |
|---|---|---|
| Slot table sector, of which 16 or 32 bytes change | 1.08 | 477 |
| Inode | 1.02 | 177 |
| Slot header | 1 | 68 |
| Entry header | | 52 |
| Pending names | 0.89 | 41 |
| Other | 0.5 | 32 |

## Options

| Option | Bytes; sectors per entry | Time | Outcome |
|---|---|---|---|
| Omit zero bytes, with a bitmap | 312; 1.04 | | Own code for no gain |
| Zstandard, level -3 | 374; 1.04 | 4.4 us | |
| **Zstandard, level -1** | 305; 1.01 | 4.7 us | Chosen. It also shrinks embedded bucket blocks and extent nodes |
| Zstandard, level 1 | 295; 1.01 | 9.1 us | |
| Differences from the previous entry | Not built | | One sector is the minimum anyway, and a damaged entry would take its successors with it in a repair |
| Both copies in one command | Not built | | Halves the commands, but one dropped write then undoes a returned call |

A local scratch file is now at the minimum of this design: two commits of one sector in two copies. Fewer commands need fewer commits.
With sectors of 4 KiB, compression saves nothing for it.

## Left to do

A recovery reads both copies of the ring twice, 8.4 MB: once for the targets of late writes, and once for the replay. Reading only from the tail was rejected by reasoning:
it would miss a long run of dropped entries, and the older copies of the slot's sectors. Reusing the first plan, as the repair does, would halve it.
The 4.2 MB of a join are written once per slot, and let a replay tell torn sectors from damaged ones.
