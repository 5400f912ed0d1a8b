# A log that checks itself

## Problem

In format 1, a bad checksum at the end of the log can mean a torn write or damage. Replay assumes the first, and so
[dropped fsynced writes](bugs/damaged_entry_and_copy_dropped.md). The same doubt about data made 1.2.1
[write the blocks before the entry](bugs/replay_accepts_stale_block.md), which cut 4 KiB writes from about 1,200/s to 720/s.
One damaged log header, slot header, slot table sector or superblock also needed an outage of all nodes.

## Entries

| Option | Outcome |
|---|---|
| Fail if both copies have a bad checksum | Rejected: a power loss can tear both |
| A confirming write after each commit | Rejected: a second round trip, or a window without it |
| **A checksum, identifier and position in each sector** | Chosen. A torn entry leaves only valid sectors. Costs 24 bytes per sector, and one write of the whole log at the first use of a slot |

The copy of format 1 rotates half a ring ahead, and a large entry has none. The rule "an older valid copy ends the log" needs two
copies of every sector, so format 2 has two fixed halves. An entry that does not fit waits for a checkpoint before it is sealed.
A transaction above half the log fails the node's incarnation. By calculation the largest, 4 MiB of scattered stores, takes 49%.

Writing both headers at each checkpoint would add a command. Instead each sector states the tail, and the second header is written
only at opening and closing. A generation decides between the two, so a lost write of one is harmless too.

## Data

| Option | Outcome |
|---|---|
| Hashes alone | Rejected: one damaged data sector would undo an fsynced write |
| Hashes and a parity block | Rejected by calculation: it about quadruples a small entry, and with it the checkpoints |
| **Hashes and a parity sector** | Chosen |

Damage to two sectors of the last entries looks torn: a block that was never written and one that was overwritten are both arbitrary bytes.
Only a later write can tell them apart.

| Option | Outcome |
|---|---|
| List the files of dropped entries as damaged | Rejected: most crashes of a busy node tear an entry, so nearly every report would be false |
| Apply the entry, and let reads fail | Rejected: a crash would destroy the data that an interrupted overwrite replaces |
| Confirm each commit | Rejected: the second round trip |
| **`fsync` writes one sector of the last entry home** | Chosen. Replay already takes that as proof. If another node has the change only in its log, `fsync` takes the lock in EX |

A write without `fsync` is proven by the next entry or within 1 s by the checkpoint. Until then, replay drops it with a warning that names the inode.

An entry whose home is damaged counts as durable, since its blocks may have been reused. That is limited to homes in allocation groups: every entry
updates the slot header, whose damage would otherwise turn a torn overwrite into `EIO`.

## Slots

| Option | Outcome |
|---|---|
| Empty the damaged sector | Leaks space, and can hide a durable pending name. Kept as the last resort, without pending names |
| Mirror the table | Rejected: no room, and more commands per checkpoint |
| A parity sector per checkpoint | Rejected: homes move past the state of the tail |
| **Keep copies in the ring** | Chosen. Only the open log changes its slot, so its last copy is current. Unchanged sectors are repeated after each third of the ring, in an entry that is written anyway |

The repeated sectors are a list of their own: as updates, their homes would falsely prove the entry durable.

A lost write of a table sector in a closed slot listed used blocks as free. The header now has the sum of a hash of each entry, which changes with
no further read. It cannot tell which sector is stale, so a mismatch leaks all unused units of the table. A sum per sector does not fit the header.

## A restored disk

Nothing in a restored image is invalid, so only a node's memory can expose it. Heartbeats are overwritten within 0.5 s, and a sector for the purpose would
need periodic writes. The log header changes only at checkpoints, so each checkpoint reads it beside its home writes. A stale header alone could be one lost
write, so both copies of the last trimmed sector must be missing too. This detects the restore and stops the cluster, but cannot undo the writes since.

## Measurements

On a shared machine with 32 cores and a load average of 50 to 140, alternating with 1.2.1, at 500 us disk latency.
`rollfs bench small-write --duration 4s`, and `rollfs bench farm --scale 0 --rate 625 --duration 24s` on 8 nodes:

| | Format 2 | 1.2.1 |
|---|---|---|
| Extending writes of 4 KiB per second | 1,190, 1,047, 1,038, 1,379 | 688, 581, 637, 733 |
| Overwrites | 1,174, 1,020, 990, 1,387 | 667, 471, 552, 757 |
| Disk commands per scratch file, 200 TB | 4.399, 4.417, 4.383, 4.393 | 4.390, 4.430, 4.393, 4.395 |
| The same with 100 GB, whose logs have 1 MiB | 4.452, 4.453, 4.415 | 4.455, 4.427, 4.406 |
| Messages per scratch file, 200 TB | 6.489, 6.453, 6.534, 6.473 | 6.458, 6.520, 6.475, 6.465 |

With the read at each checkpoint, and with the quarantine of late writes, at a load average of 45 to 105:

| | Format 2 | 1.2.1 |
|---|---|---|
| Extending writes of 4 KiB per second | 1,136, 1,145, 1,099 | 597, 674, 700 |
| Overwrites | 929, 1,110, 1,006 | 633, 649, 676 |
| Disk commands per scratch file, 200 TB | 4.431, 4.422, 4.428 | 4.414, 4.428, 4.399 |
| The same with 100 GB | 4.479, 4.460, 4.464 | 4.444, 4.437, 4.430 |
| Messages per scratch file, 200 TB | 6.494, 6.509, 6.454 | 6.449, 6.490, 6.538 |

The target of 1,150 writes per second was met in two of seven runs. It has not been measured on an idle machine.

## Wrong guesses

- The repair first trusted any protocol version in a heartbeat. `RandomDamageTest` with seed 265 gave one version 15.0, which blocked both the repair and the cold start.
- Once mounts used the backup superblock, an interrupted `mkfs` left a mountable volume. `mkfs` now erases the old backup first. Erasing every possible backup offset destroyed a second log header.
