# Replication

**Problem.** The rsync recipe resent a renamed show of 768 MiB, resent a whole file for a 4 KiB change, and made a full copy after any unreadable file. The [design](../docs/design/replication.md) describes the result.

| Question | Chosen | Rejected on paper |
|---|---|---|
| What has changed? | The changed records of `snapshot diff`, and the extents of both versions | Walking both snapshots takes an hour for 40 million files. Birth epochs miss holes and truncations |
| Is this the right base? | The creation time of the snapshot, mixed with the root inode | An attribute or a file makes the replica differ from its snapshot. Names accept a recreated snapshot. A fingerprint of the top directory accepts another copy of one template |
| How is a transfer repeated? | Undo it with the reversed delta against a local snapshot | Renames in cycles are not idempotent, and a cursor needs durable state in the replica. The undo also gives failback and the check for a changed replica |
| How does a base survive the schedule? | It becomes a manual snapshot | A hold needs a new disk flag, and the sender does not know when to release it |
| How does the receiver run in parallel? | By conflicts of paths, in a window of 512 operations | Barriers would put the schedule into the format, and trust the stream |

**Found by the random test.** The daemon finishes a snapshot whose requester was killed, so the next receiver got `EEXIST` for its marker (seed 4). By reading, a late final snapshot could also have included
the next attempt's changes under a valid identifier. Each attempt now begins with a creation of its own, which waits for any earlier one.

## Measurements

An `-O1` build, one node per volume, a disk latency of 500 us, single runs at a load average of 90 on 32 cores.

| Case | Result |
|---|---|
| The rename of a show of 768 MiB | A stream of 611 bytes |
| A full stream of 48 files of 16 MiB, into `cat`, and into a receiver | 550 and 390 MB/s |
| One file of 768 MiB, likewise | 520 and 170 MB/s. `dd` wrote to that receiver at 290 MB/s |
| 20,000 files of 8 KiB, within one node | 19 s |

## Left

- The target of 500 MB/s needs an optimized build on an idle machine. A small file costs the receiver five commits, which one combined operation would reduce.
- A repetition sends everything again. A full stream of many terabytes should resume.
- The memory of an increment grows with the changed paths of the whole volume, even with `--path`.
- Two receivers of one directory exclude each other only on one node.
- A receiver that is killed between its final snapshot and the removal of its marker has not reported success, and `--abort` then undoes that transfer.
- Quota limits are not sent, and a rename between two directory quotas of the replica fails with `EXDEV`.
