# Auditing the promises

The [last section](#release-12) is about release 1.2, and the others are about 1.1.

An audit from outside, by POSIX calls and `rollfs status`, while nodes failed and were upgraded. It
follows [the audit of 0.1.0](fault-audit.md). The kernel was Linux 7.3, the disk was the stand-in, and
the old binary was release 1.0.1. Each figure is from one run. Findings 5 to 8 and
[the last run](#the-last-run) are from the repetition for release 1.1.1.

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
([workloads](../docs/development/bench.md#history)), and the chaos run checks P4 and can upgrade in a cycle.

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
overlap,** so the clean runs of 1.1.0 say nothing about it.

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

The last run of 1.1.0, on d926a53, found no violation in 1,231,328 calls on one machine, 1,039,260 events
on 8 machines and 23 directed checks.

**5. A live upgrade lost the data of a `read` into a shared mapping (fixed in 12fc1c2).** It happened once
in 10,166 reads, without a fault. The new daemon searched for [such buffers](shared-mappings.md#reads-into-a-mapping)
only in files that still had cached pages, but an invalidation during the drain had dropped them. The old
daemon now marks every file that had a write-back. Marking every `O_RDWR` file was rejected without
building it: each thread's first read after an upgrade would search `/proc`. Under continuous upgrades,
three alternating runs of 20 s lost 58, 97 and 75 of 6,875 reads before, and 0 of 10,555 after.
`LiveUpgradeTest.KeepsDataOfReadsIntoAMapping` failed 6 of 6 times without the fix.

**6. The old daemon can abort after the commit of an upgrade ([fixed in 1.2.0](release-compatibility.md#the-exit-of-the-old-daemon)).** It closes its descriptors before
`_exit`. A worker thread that finishes in between fails the check of `eventfd_write` in `Reactor::post`;
this cause is from reading the code. It happened once in the 778 upgrades of the tables below. The new
daemon served normally and no client saw an error, but the logged error would fail a chaos run.

**7. A node on 1.0.1 returned a stale size (P2; a [known defect](../docs/upgrades.md) of that release).** The
chaos run with seed 202 failed on 12fc1c2 with one `stale_read`. The reader had been downgraded to 1.0.1
2 s earlier, and had begun to leave after a forced unmount 57 ms earlier. The same seed passed in the last
run, but nothing had fixed it: any mixed run with the `stop` fault can fail this way.

**8. Two runbook steps failed (documented).** A mount right after `umount --force` finds its `listen=` port
in use, because the daemon now waits for the kernel's attributes to expire. It succeeded 2 s later. A
mount with an explicit `mirror=recent` cannot be downgraded live.

## The last run

It ran on the release build of 86dc624 and found **no violation of a promise**, with finding 6 as the only
logged error. `fsck` was clean after each chaos run and each of the six directed runs with faults. Up to
four clusters shared one machine with 8 cores. *Longest call* excludes the failed nodes.

Each chaos run had `NODES=8 DURATION_S=180 SCALE=0.02 RATE=300 HISTORY_INTERVAL=20ms` and all faults.

| `OLD_EXECUTABLE` | Seed | History calls | Fault rounds | Live upgrades | Protocol changes | Longest call |
|---|---|---|---|---|---|---|
| 1.1.0 | 201 | 494,818 | 22 | 68 | 5 | 20.3 s |
| 1.0.1 | 202 | 628,525 | 16 | 89 | 6 | 19.2 s |
| 1.1.1, with `cache_size=2M` | 203 | 602,907 | 19 | 47 | 3 | 18.9 s |
| 1.1.1 | 204 | 479,312 | 16 | 42 | 3 | 19.8 s |
| None | 205 | 624,744 | 17 | 0 | 0 | 18.9 s |

The directed clients were written from the documents alone, and are not in the repository. They ran
together and recorded each call. Any error on a healthy node counted as a violation.

| Change in 1.1.1 | Check |
|---|---|
| Sizes | `stat`, `fstat` and `SEEK_END` return at least the last acknowledged size, also during a local `fallocate` and after a forced unmount |
| Permissions | `access` follows a remote `chmod` while the node writes the file |
| Reads into mappings | The buffer has the data while other nodes change the file, and `msync` publishes it |
| Lock mirror | Increments under `flock` and `fcntl` locks are unique while several nodes fail at once |
| Predicted lock moves | Turns on one file, and new files that a second node opens, return the last write, also when the pattern changes |
| New shared directories | All nodes start to write one at most 0.2 s before each fault. Every returned `rename` and synchronized `unlink` lasts, and one `link` wins each name |
| Cache budget | 4,896 small files are never stale or torn, and open orphans keep their data |

| Nodes | Faults | Calls | Fault rounds | Live upgrades | Longest call |
|---|---|---|---|---|---|
| 12, `cache_size=2M` | 2 to 4 at once are killed, paused, isolated, unmounted by force or without their disk | 578,925 | 9 | 32 | 19.0 s |
| 12, some on 1.1.0 | The same without disk faults, and without the first three checks | 555,588 | 11 | 35 | 8.5 s |
| 32 | 2 to 8 at once, without isolation | 1,075,603 | 8 | 14 | 14.8 s |
| 12 | Forced unmounts; all nodes upgrade at once | 424,949 | 2 | 74 | 1.3 s |
| 9 | The coordinator and 2 or 3 others fail for 40 s | 823,524 | 6 | 16 | 22.8 s |
| 9 | Nodes fail during or just after their upgrade, which ended 7 more upgrades | 584,174 | 13 | 29 | 3.6 s |
| 2 | None; the loop of finding 5 | 3,597 | 0 | 332 | |

Two earlier runs with 9 nodes reported 30 `ENOENT` errors. The client had computed indexes beyond the
files that it had created, and was corrected.

**The package** was installed outside the checkout, and the README, `operations.md` and `upgrades.md` were
followed with the stand-in. `bench farm --scale 0.05 --rate 500` ran for 60 s on 4 mounts through 8 live
upgrades among the three releases, a finalize, a growth and a rollback. No call failed, and the p99 was 6.8 ms.

**Not checked for 1.1.1:** everything listed as not checked above; several machines; more than 32 nodes;
the full main job; the loss of all nodes; `-o writeback`; extended attributes; `sendfile`; mirror settings other
than the default under faults; growth during a failure; the errors of finding 1; the time to free one
orphan; the pause targets; the daemon's memory against `cache_size`; the remaining
[outdated attributes](../docs/known-issues.md#outdated-attributes); `make` from a fresh clone; and the `systemctl` and
`journalctl` steps, since the machine did not run systemd. Of the directed checks, only that of the mappings
has been seen to detect a defect of the daemon.

## Release 1.2

A reviewer who had written none of them checked pending names, forwarded reads, streams, freezes and snapshot mounts. The clients use POSIX
calls, record each one, and are not in the repository. Up to four clusters of 6 mounts shared a machine with 8 cores and Linux 7.3.

| Promise | Check |
|---|---|
| `O_EXCL` has one winner, and a pending name is visible to every call | All nodes cycle scratch files in three directories. 20 clients apply creates, `stat`, `open`, listings, unlinks and renames to one name each, up to 3 at once. The results must be linearizable, with the inode as the value |
| A fault undoes only changes that are neither synchronized nor seen by another node | The same model. Also, an idle creator is killed at once after an `fsync`, or after another node has seen its create or its unlink |
| A directory with a pending name is not empty | Of a create and an `rmdir` or a rename onto its directory, exactly one succeeds |
| Pending names survive their creator, upgrades and rollbacks | Each node keeps up to 300 new files open and unused. Any node checks their names during the next fault |
| An unlinked file stays usable (P3) | The descriptors of each inode exchange data after the last step |
| Reads and sizes of a shared log are never stale or torn | Each node appends and follows, and one client overwrites the first record. A result includes all that was acknowledged or seen before |
| Streams are never stale or torn | Two writers on one node and two readers on one node transfer versioned blocks of 1 MiB, 192 at a time |
| A freeze holds changes, also on nodes that join | No write returns, also while a node is killed, crashed or paused and comes back. `thaw` then succeeds |
| A snapshot has all durable data, and after a freeze the stores to mappings | A copy under load has the log, the streams, a pending name of each node and the store |
| Healthy nodes see no error and no stall above 30 s (P5) | Every recorded call |

The other faults were forced unmounts, isolation, loss of the disk, power loss, live upgrades, rollbacks, a return of two nodes to 1.1.1, and nine
overlapping pairs. Each cluster ended with a kill of all nodes under load and a power loss. One then ran `fsck --repair`, and one returned to 1.1.1
and its `fsck`. Then the names and the data were checked again, and `fsck` had to be clean.

| Build | Runs of 170 s | Records | Fault rounds | Violations |
|---|---|---|---|---|
| `49a9892` | 1, without the idle creator and the store to a mapping | 731,368 | 43 | 0 |
| `7f79fca` | 2, without the store to a mapping | 1,480,290 | 118 | 0 |
| `7f79fca` with the fix below | 2 | 1,521,042 | 114 | 0 |

A first run reported three errors that the manual permits, and the clients were corrected. Two were `ENOENT` from the unlink of a file whose
create a crash had just undone. One was `EIO` from the first `fsync` of a directory after that crash.

**The checks can fail.** Each defect was added to the daemon alone:

| Defect | Result |
|---|---|
| No wait for the adoption | A missing name, a second winner of `O_EXCL`, and 3 problems in `fsck` |
| Listings and `rmdir` ignore pending names | Directories with a file were removed |
| A name lock is released before its unlink is committed | **Missed under load**, probably because the next commit follows at once. The idle creator was added for it: 3 of 3 names came back |
| Some forwarded reads return no data | Thousands of stale reads |

**Finding: a full volume made a scratch directory unlistable (P5; fixed in `81ca278`).** With no free block, a listing waited without a limit if a pending
name needed a split, or failed with `ENOSPC` on the node that had the name. That node could neither be upgraded nor leave cleanly. Filling
the volume with data was enough, whereas the known fault needs it to run out of inodes. The insertion could use the reserve, but its split could not.
It now does, and creates still fail there, so only names that are already pending take such blocks.
`SmallVolumePendingNameTest` and four scenarios on real mounts failed before the fix and pass with it.

**Not checked:** more than 6 nodes, several machines, block devices, other kernels, partitions other than the isolation of one node,
`writeback` under a freeze, links to pending names, directory times, and whether the splits of many nodes can exhaust the reserve.
No defect was added to streams, freezes or snapshots, and nothing confirmed that the streams ran on other threads.
