# Auditing the promises of release 1.1

An audit from outside, by POSIX calls and `rollfs status`, while nodes failed and were upgraded. It
follows [the audit of 0.1.0](fault-audit.md). The kernel was Linux 7.3, the disk was the stand-in, and
the old binary was release 1.0.1. Each figure is from one run.

## The promises

| Promise | Source | Check |
|---|---|---|
| Data survives crashes and a power loss of the disk after `fsync`, also with `-o writeback` | P1 | `lost_synced_write`; loss of all nodes and the disk; directed |
| `write`, `truncate` and `rename` are durable on return | P1, P2 | `truncate`, `publish`, `size` |
| A read sees every returned write, also of a crashed or fenced writer | P2 | `register`, `truncate`, `log` |
| Names, negative lookups and listings never lag, also when the kernel caches them | promises, mount | `name`; directed |
| Cached attributes and inode lock values never lag | mount | `size`, `append`; directed |
| A forwarded write applies once, in order, and sets the size and the time | write-forwarding | `append` |
| A paused, cut-off or fenced node returns nothing stale | P5, mount | The polling clients; directed |
| Mappings see remote writes, `msync` publishes, and extended attributes never lag | mount | Directed |
| File locks exclude, survive upgrades, end with their node, and a lost one fails its descriptor | file-locks | `lock`; directed |
| An open orphan stays usable, and is freed within 60 s | P3 | `orphan`, `leaked_space`; directed |
| One view has one protocol that every member supports; an old binary is refused without a trace | P4, upgrades | Sampled statuses; directed |
| Healthy nodes stall at most 30 s, see no error and read nothing torn | P5 | `stall`, `torn_read`, the chaos verdict; repeated faults |
| A live upgrade causes no error, and a failed one changes nothing | handover | The chaos verdict under the upgrade cycle |
| `finalize` and `rollback` run online and can be repeated after any failure | upgrades | The same |
| An evicted node rejoins with its mount; after an outage no repair is needed | operations | Every run, then `fsck` |
| `grow` completes although a member fails | grow | Directed |

Not checked here: `fsck --repair` ([repair](repair.md)), real SCSI targets
([block device](block-device.md)), ACLs, `-o hard`, a crash of a whole machine, and other kernels.

## Method

**The gap.** `bench history` observed only file data. Its log clients read their logs, and a node that
reads a file does not forward its writes. Its directories changed too often to get entry timeouts. So it
could not see most of what this release added. The workloads `append`, `name`, `size` and `lock` now do
([workloads](../docs/bench.md#history)), and the chaos run checks P4 and can upgrade in a cycle.

| Setup | Faults |
|---|---|
| One machine with 8 cores, 8 mounts: `OLD_EXECUTABLE=... NODES=8 SCALE=0.02 RATE=300 HISTORY_INTERVAL=20ms scripts/chaos-run.sh` | All of `cluster chaos`, during upgrades, finalizes, rollbacks and downgrades |
| 8 machines with 2 cores, and one for the disk: `bench history` for 280 s | 3 kills and 5 pauses of daemons, a pause of all programs of a machine, 5 partitions (also one-way and from the disk), 24 live upgrades, a rollback and a finalize |
| Directed, 4 mounts | 12 kinds of change to hot directories while the reader is idle, upgraded, paused, cut off or evicted, or the version changes; then orphans, locks, mappings, growth and a refused node |

The clocks of the 8 machines differed by up to 120 ms and drifted by up to 5 ms in a run. Their offsets
were measured before and after it and interpolated, and the check allowed 3 ms. Modification times come
from those clocks, so `stale_time` allowed 0.1 s more there. The scripts of the last two setups are not
in the repository.

**Each check can fail.** Unit tests give each new rule a violating history and each new workload a
damaged tree. On real mounts, 40 s with 3 nodes and one defect added to the daemon gave:

| Defect | Result |
|---|---|
| A change does not wait for cached lookups to expire | 406 `stale_read`; the directed check fails too |
| Attributes are not invalidated | 1,034 `stale_read` and `lost_synced_write` |
| The file locks of other nodes are ignored | 259 `conflicting_locks` |
| Lost changes are not reported to `fsync` | The new mount test fails |

## Findings

**1. `fsync` succeeded after its change was lost (P1; fixed in 11a10e2).** A node lost its disk, and
`unlink`, `mkdir`, `link` and `fchmod` returned from its cache. It was evicted and rejoined. `fsync` of the
directory and of the file then returned 0, although all four changes were undone. Only lost *writes* had
been reported. The filesystem now lists the inodes whose changes are not committed when an incarnation
ends, and their next `fsync` fails once per descriptor, as after lost stores to a mapping. That state was
already in handover format 1. Two alternatives were rejected without building them: failing every
descriptor of the inode for good would break listings, and failing every `fsync` after a rejoin would
end jobs that lost nothing. The first version also tracked `truncate` and `rename`, which are durable
on return and could have caused false errors. The cost per call was not measured.

**2. `stat` returns an old size during a local `truncate` (P2; [fixed later](kernel-attributes.md)).** The
first three runs had 4, 2 and 18 stale reads of sizes. Those examined (the 4 and the 18) all overlapped
an `ftruncate` of the same file on the same node. The first guess, the kernel's race between two `stat`
calls, was wrong: the reads took milliseconds. A loop reproduced it in 1,889 of 2,000 `fstat` calls, and
with an extending `fallocate` in 96 of 100. `strace` showed the daemon replying with the right size, while
the caller got the new time with the old size. So the kernel substitutes its cached size while it changes
the size itself. Concurrent writes, appends and `chmod` gave no stale size in 4,872 calls. Delaying the
reply until the truncate has been answered would not close the window: `stat` by name, whose lookup
mostly ends after the truncate, was still stale in 97 of 2,000 calls. **The `size` workload then avoided this
overlap,** so the clean runs below say nothing about it.

**3. A failed node can wait longer than 30 s (within the limits of P5; documented).** Faults of 12 s were
repeated for 75 s on 5 nodes. No healthy node saw an error.

| Repeated fault | Longest call on a healthy node | On a failed node |
|---|---|---|
| One node isolated | 12.1 s | 24.3 s |
| Two nodes isolated alternately | 23.3 s | 45.0 s |
| One node without its disk | 12.1 s | 30.1 s |
| One node alternately isolated and without its disk | 24.0 s | 36.1 s |
| One node paused for 4 s | 4.0 s | 4.0 s |
| All nodes killed, and a power loss of the disk | | 5.8 s |

The timer applies to each FUSE request and only without a lease, and a system call can make several
requests. The node of the second row was evicted three times in 50 s.

**4. The simulation's checker was too lenient (narrowed in 03f90c7).** It gave every interrupted write of
up to 64 KiB 3 s more to take effect. That is right for a forwarded write, whose deadline is the sender's
lease, but it would have hidden a late local write of a fenced node, also under protocol 1.0. The
filesystem now reports whether it began to forward the write, and only those get the 3 s. 400 seeds,
half of them with upgrades, pass under the narrower rule.

## The last run

It ran on commit d926a53, whose last change of `src/` is 111c12c, and found **no violation**.

| Setup | Work | Faults and upgrades | Longest call |
|---|---|---|---|
| One machine, 300 s, seed 7 | 1,231,328 history calls; 93,287 scratch files and 2,973 frames; 1,297 statuses; `fsck` clean | 36 faults in 30 rounds, 8 outages, 112 live upgrades, 8 protocol changes | 24.2 s; 19.0 s on nodes without an outage |
| 8 machines, 280 s | 1,039,260 events, with 232 name changes and 165,789 reads of names; 3,930 statuses of 76 views | As above: 14 faults, 10 rejoins, 24 live upgrades, 2 protocol changes | 25.0 s |
| Directed | 23 checks; `fsck` clean | 84 changes of hot directories; orphans were freed and locks granted 0.2 to 5.9 s after the close or the failure | Slowest change 5.5 s |

The run on 8 machines had no `fsck`, and did not judge which nodes' calls may fail. Three earlier runs
with the final `size` workload were clean too. The repeated faults of finding 3 ran before the last
commits, and were not repeated.
