# Fault runs of 1.2

The fixes of wrong answers and protocol 1.2 changed most layers at once. Directed tests and a few local chaos runs passed
while main still had a permanent hang, so the checks below were spread over separate 8-core virtual machines. A dozen short
chaos runs side by side found in 3 minutes what eight consecutive ones had missed.

## What they found

| Check | Finding | Fix |
|---|---|---|
| Seeds 1000450, 1000743, 1001668 | After a live upgrade `fallocate` reserved nothing, because one component learned the protocol only from the next view | `ab88018` |
| Seed 10930 | A clean stop waited for a range lock | [range locks](range-locks.md) |
| 2 of 14 chaos runs, and the permission reproducer | An inode lock was never released: a finished task kept its guards while its continuation waited | `a6c67bf` |
| 4 of 14 chaos runs | The first calls after a rejoin used the old cached size | `6f11397` |
| 2 of 14 chaos runs | `touch` stored a time from before its wait for the lock | `219473e` |
| 4 chaos runs under AddressSanitizer | A stop during a rejoin freed the reference restorer under the task that awaited it | `6f11397` |
| Seed 1000013 | The checker counted the pause of a caller's own node as a stall | `e870c88` |
| Seeds 2985, 40361, 67111 | The checker counted an evicted node's call again, as the observation derived from it | `17ccc00` |
| A chaos run with upgrades | A view that abandoned a rollback enabled range locks again. A preparation that had been waiting for a failed watcher then waited forever for them to end, and its node never voted again. The repeated ballots also starved joins | The view cancels the preparation; joins get 2 s after a ballot that timed out |
| `sync` with `EIO` on healthy nodes, in long chaos runs | Reproduced twice on 24 mounts, both in `mapping`. The node's daemon had crashed 125 and 150 s earlier and logged lost stores, and this was the client's first `msync` of that register. The error is required. The verdict assumed that each descriptor is closed within 91 s, which holds only for the farm | The verdict accepts a late `EIO` from the first sync of each file after an outage. Another run had a `SIGBUS` 127 s after a logged loss, so until that sync it also accepts a failed access to that mapping, if the node logged a loss |
| Stalls on saturated CPUs | Each refetch of a size read `/proc/mounts` and called `statx` on all 64 mounts: a third of all CPU time, at a load average of 1,100 on 8 cores | A worker reuses the mountpoint |
| The same | All stalls that remained were in `sendfile` and `copy_file_range`: a recall dropped the page before its starved caller had run, again and again ([mappings](coherent-mappings.md)) | `f9915e0` |
| One `stale_permission` in 9 million calls on saturated CPUs | An `open` took 2.2 s and was then refused against a `chmod`. The refresh of permissions gave up after 1 s or 500 attempts, also if its worker was only starved. That cause is inferred | The refresh gives up only for a worker that sleeps |
| Two `stale_permission` in 9 chaos runs under AddressSanitizer | A restarted daemon assumed that the kernel had the current permissions of each inherited inode | It refreshes them at the first GETATTR |
| One `stale_read` in 9 chaos runs | `sendfile` ended at the cached size 115 ms after the connection had been aborted, when that kernel accepts no notification. The checker's preceding call, which is to exclude that state, had come before the abort. A daemon that stops by itself can avoid that state, but did not | If a failed call shows such an abort, the read need only be current as of that preceding call. A stopping daemon raises the sizes of open files, so that the call fails |
| A stop that took over 60 s in 1 of 9 chaos runs | Logging each step showed two waits that other nodes can prolong: for workers, which each new size started, and for orphans that they closed one at a time. Which one that run hit is unknown | A stopped session ignores sizes, and the wait for orphans restarts for at most 10 s |
| `DownWorksInEveryState` failed in about 1 of 5 runs | The worker that had refetched attributes was the one that looked for its own progress in `/proc`, so its reply never counted as processed | A thread that inspects itself counts as asleep |
| Stops that failed after 30 s, and once stalled all appends for 34 s | After an abort no refetch reached its file, so each fell back to a scan of all descriptors in `/proc` (`d8414ed`). Over 150 workers of one daemon were scanning | `ae58ca5`: one scan at a time, and none after an abort |
| Seed 64100 on `7f79fca` | A listing gave `ENOSPC` on a full volume, as the [audit](promise-audit.md) had found too | `81ca278` |

The change for seed 1000013 was itself wrong: it never ended a pause, and so exempted that node for the rest of its
seed. An independent review found that (`6511cbb`), and the sweep was repeated.

## Results

| Check | Commit | Result |
|---|---|---|
| Simulator seeds 0-99,999, and 5,000 with live upgrades | `79eb87d` | All passed. 737 files or partitions had too many orders to be checked to their end |
| 14 chaos runs of 150 s on 10 mounts | `24b6770` | All passed. Before the fixes above, 6 of 14 runs with pauses and cut-offs had |
| The reproducers of wrong answers | `f3f4f65` | All pass, except the two scripts below |
| 64 mounts on 8 cores at `SCALE=0.08 RATE=700`, live from 1.1.1, finalize, rollback and back | `f3f4f65` | No failed call and no violation |
| Two chaos runs of 600 s on 16 mounts, cycling between 1.1.1 and 1.2 | `f3f4f65` | One passed. In the other a rollback did not finish for 6 minutes, and blocked a join (fixed above) |
| `bench history` for 200 s on 8 machines, with the stand-in on a ninth | `f3f4f65` | No violation with a clock skew bound of 100 ms. Calls failed only on fenced nodes, and the longest took 26.3 s. The faults were a partition of 2 against 6 for 25 s, a pause of 12 s, a cut-off of 14 s, two power losses of the disk's machine, and one of a node 2 s before the second. The volume was not checked afterward |
| Chaos for 30 minutes on 64 mounts with the full farm, seed 2028 | `17ccc00` | **Failed.** 123 rounds. On healthy nodes, 5 `sync` calls returned `EIO` and 2 calls stalled for 34 and 35 s. No history violation was reported. The farm completed 3.07 million scratch files, about 1,700/s of the 5,000/s offered |
| The same on two 8-core machines at `SCALE=0.08 RATE=700`, seeds 13648 and 999 | `f3f4f65` | **Both failed**, with 103 and 114 failures. Only the last 23 of each were read: all stalls on healthy nodes, of 30 to 101 s |
| Three such runs of 10 minutes, at a load average of 1,000 | `a1a65f0` | One passed. The others had the late errors and the `stale_permission` above, two transfers of 30 and 31 s, and three listings of 31 s across a pause of the whole disk for 23 s |
| Six runs of 7 minutes on 12 mounts, cycling between 1.1.1 and 1.2 | `078c670` | Four passed. In one, a daemon of 1.1.1 crashed in a stop during its upgrade. In one, calls took 31 to 33 s across a partition of 7 s and a pause of the whole disk for 24 s right after it |
| Nine runs of 5 minutes on 6 mounts under ASan and UBSan | `4ba874c` | No sanitizer report. One had the `stale_permission` above. In one, a fenced node's `unlink` of a lost name returned 1.5 s after its rejoin, where the verdict allows 1 s |
| The reproducers | `7f79fca` | 28 of 30 pass, all but the two below. pjdfstest (8,798 tests), fsx, fsstress and `ping_pong -rw -m` pass |
| `bench history` for 240 s on 8 machines, with the stand-in on a ninth | `7f79fca` | No violation, and a clean `fsck`. The faults were those above, without the cut-off. Calls failed only on fenced nodes, and the longest took 26.5 s |
| 64 mounts on 8 cores at `SCALE=0.08 RATE=700 HISTORY_INTERVAL=500ms`, cycling between 1.1.1 and 1.2 under 35 partitions | `7f79fca` | Passed, with 6 protocol changes in 10 minutes |
| Loss of nodes with 2 million lock resources | `7f79fca` | [Within the targets](../docs/promises.md#measured-stalls) |
| Chaos on 64 mounts with the full farm, seed 2028 | `2c858c3` | **Failed**, and ended after 15 minutes: three stops took over 30 s |
| The same for 30 minutes | `ae58ca5` | **Passed.** 115 rounds with 140 faults, 11 of them crashes of a daemon. 8.9 million scratch files, 4,900/s, and 14.5 million recorded calls. No violation, no error or stall on a healthy node, and a clean `fsck`. The longest call on a node without an outage took 20.5 s |
| Simulator seeds 0-99,999, and 5,000 with live upgrades | `ae58ca5` | All passed. 817 files or partitions were not checked to their end |
| Chaos for 30 minutes on 64 mounts and 8 cores, `SCALE=0.08 RATE=700 HISTORY_INTERVAL=400ms`, seed 999 | `ae58ca5` | **Failed.** Ten calls took 30 to 36 s, all from the start of the first round, in which this seed pauses the whole disk for 23 s and kills a node. Nothing else failed in 54 rounds |
| `san-test.sh` with the packaged executable, beside a full CI run | `ae58ca5` | `iscsi` and `nfs` pass on the kernel of Enterprise Linux 9. `iscsi` **failed** on Debian's: a second mount reported a timeout instead of "in use on this host". A repetition on the idle host reached its clean `fsck`, but a timeout of 250 s ended it before its verdict |
| The clients of the [audit](promise-audit.md) | `ae58ca5` | No violation |

When 8 of those 64 nodes were killed at once, the survivors completed these operations per 100 ms, from 0.5 s before:

```
private  283 273 299 296 285 245 241 172 146 233 180 383 367 424 427 255 441 443 434 438 233 451 438 440 429
         433 422 433 428 427 427 438 438 425 418 428 432 338   3 238 421 430 439 342   8 103 326 341 312 337
shared   212 215 230 241 221 200 181 126  80 104  55 102  50  25   3   0   0   0   0   0   0   0   0   0   0
           0   0   0   0   0   0   0   0   0   0   0   0   0   0  59  91  71  31  11   0  24 251 269 266 271
```

## Two reproducers that cannot pass as written

- `mapping_on_fenced_node.py` starts `cluster node resume` from a process that has a descriptor on the paused node. The
  child's close of it waits for that node ([file locks](file-locks.md#every-close-sends-flush-12)). It passes when one shell,
  started before the pause, runs both commands.
  An independent review confirmed that: the child sleeps in `close_range` and `fuse_flush`, and without FLUSH `file_locks.py` cannot pass.
  The child that runs `pause` also writes the stores back as it closes, so none would be lost. With `killpg` for both steps, all 9
  evicted trials get `EIO`. `MappingCoherenceTest.LostStoresFailEachWayToPublishTheFile` requires that of all three scenarios, even if `close` is not checked.
- `stall_after_two_failures.py` pauses the whole disk for 50 s in one of its 15 scenarios, and expects a read to return within 30 s.
  1.1.1 met that by failing the read, which `long_disk_pause.py` forbids. The other 14 scenarios stay under 30 s.

## Independent check of the changed tests

A reviewer who wrote none of the changes read every line that `0a1c635` removes from the tests of `4234fbc`.

| Change | Finding | Action |
|---|---|---|
| The checker dropped a read that followed an abort | **Too loose.** It also accepted a value that nobody wrote, or that was outdated before the abort. Its premise holds only for recent kernels, where `fuse_dev_do_write` or `fuse_notify` returns `EINVAL` unless the connection is up. Linux 6.12 has no such check | `extend_reads_after_aborts` checks the read from the start of the preceding call. Three new assertions fail with the old rule |
| `StatDuringTruncate*`, `StatDuringFallocate*` and `OpenObeysNewPermissionsDuringFallocate` | The old tests required an answer while the local call was blocked, which a new mode [no longer allows](permission-checks.md). Their replacements were **weaker**: none changed the mode during `truncate`, or revoked a permission during either call | `RevokedPermissionAppliesDuringATruncateOrFallocate`, which passes |
| `stall_after_two_failures.py` | Confirmed on `0a1c635`: all 15 reads return the data, 14 within 25.8 s, and one at the end of the pause, after 50.0 s. `long_disk_pause.py` passes. `TwoFailuresTest` and `CoordinatorChangeTest` simulate the double failures with tighter bounds, and check the data. **No test bounded** the scenarios with disk errors and with the pause | `DiskStallTest`: 29 s, and 1 s after the pause. Both pass |
| `HandledSignalGivesNoError` releases the writer before the killed reader exits, on kernels that copy write-backs | Required: `fuse_flush` takes the inode lock in 6.12. The test still requires the kill to be noticed first | None |
| Two tests of bucket pins and the assertions on predicted opens are gone. `LeavesNoEmptyBucketInTheCache` runs only under protocol 1.1 | Name locks have replaced those mechanisms. `OverlappingCreatorsExposeNoScratchFile` is stricter than its predecessor | None |
| `LostHeartbeatTest`, `DeadlockFailsOneOfTheCalls`, `RemoteRenameMountTest` | Each keeps the old assertions and adds others. The last now needs `CONFIG_STACKTRACE` | Listed in [open faults](open-faults.md#gaps-in-the-tests) |

## Independent check of the late errors

A reviewer who had not written `71688e1` and `be4eb10` checked their change of the chaos verdict.

**The old rule was wrong.** A client stored to a mapping, its daemon crashed, and it then stayed idle for 115 s. Another node read the
old byte, so the store was lost. The old mapping raised `SIGBUS`, the first `msync` gave `EIO` and the second succeeded. A successful first
`msync` would have violated P1, but the verdict rejected every error after 100 s. A `pread`, a `pwrite` and a new mapping all worked.

**The new rule accepted too much.** `49a9892` rejects these cases again. The first three have tests that failed before it.

| Accepted at any later time | Why no promise permits it |
|---|---|
| `EIO` from a sync after a `kill` or a `stop`, or after an eviction and then a remount | A new mount has no loss to report |
| `EIO` from `pread` or `pwrite` in `mapping` | Only page faults report lost stores. The record did not distinguish them |
| Any number of `SIGBUS` until the file's next `msync` | The client maps its files again after each failure. It never syncs a read-only mapping, so those could have failed for the whole run |
| A late `EIO` in `rolling-upgrade-run.sh`, which shares the rule | Its only outages are remounts |

The verdict is still wider than the promises in two ways. It accepts the first sync's `EIO` after a crash or an eviction without proof that
this file lost anything, since lost changes are not logged. It also matches lost stores by node, not by inode. Neither can hide wrong data,
which the history rules check separately.

## Slow xfstests

The ten tests that had timed out all pass at full size, each with a clean `fsck`. They ran on a shared 8-core machine without added latency: 074 on
`4234fbc` with an image of 8 GiB on tmpfs, and the others on `31cac29` with 4 GiB on a virtual disk. 069 makes 3 million durable appends.

| generic/ | 069 | 074 | 089 | 208 | 323 | 344 | 438 | 476 | 551 | 707 |
|---|---|---|---|---|---|---|---|---|---|---|
| Seconds | 2,376 | 516 | 132 | 201 | 127 | 210 | 396 | 72 | 1,274 | 227 |

On `d8414ed`, fsx passed 3 runs of 50,000 operations (plain, with AIO, and beside a reader on another node), fsstress 60,000 operations on two
nodes, and `ping_pong -rw -m` on three nodes.
