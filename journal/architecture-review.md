# Review of the architecture, and of the changed fault-test checks

An independent reading of the tree at 1.1.0, with the emphasis on what changed since 0.1.0. No format and
no behavior of the product changed.

## Changed fault-test checks

A check that is changed after a failure needs a second reader. For each, the question was which real
violation it would now miss.

| Check | It would have missed | Now |
|---|---|---|
| `EvictionChecker`, repeated failures (`4f0f4d6`) | It kept one 30 s sum for the cluster, where the manual has one per link and per heartbeat. After two disk losses of node 1 it allowed the eviction of node 2 for its first one, below the timeout | One sum per link and per heartbeat. `EvictionCheckerTest` has the allowed and the forbidden cases |
| `get_stall` (`0bb0ba9`) | It subtracted the planned length of a pause, which a trigger can cut from 25 s to 7.5 s, and also pauses too short to evict | Removed. An eviction interrupts the calls that an upgrade holds back, as it does running calls. Every call with a known outcome has the plain bound of 30 s |
| `DamageTest.Inode` (`28e81f6`) | An unlink that frees or overwrites the damaged record, whose link count is unknown | A second name still fails, the sector is unchanged, and fsck still finds it allocated |
| Random damage: a free record belongs to the file that a log puts there | The loss of that file after stale or wrong content under a valid checksum, which replay must overwrite | The file is exempt only if the envelope is invalid |
| Random damage: kill instead of unmount | A hanging unmount of any node, while any recovery was pending on a volume with any damaged log | Every node unmounts. Only the last member, with the damaged log's own slot pending, may fail, and with its own timeout |
| `MassDeletionTest`, kill | A lost unlink that keeps the name but frees the data. The bounds and the order are as strict as the promise | The remaining files are read and compared |
| The wait for the probation (seed 411) | A longer probation, since the test read the product's constant, and 3.2 s more on the fastest clock | The manual's 32 s, on the coordinator's own clock |

The misses were found by reading. The last was also planted: a probation of 64 s now fails seed 35. The
tightened checks passed cluster seeds 100 to 600 and 1,000,000 to 1,000,400, damage seeds 1 to 600 in both
scenarios, and membership seeds 1 to 1,500. The cluster sweeps preceded the removal of `get_stall`.

Two of these checks remain weaker than their promise. The eviction sums are kept by node, so they outlive
an incarnation, and a compound fault adds to all of them. And `MassDeletionTest` would rarely notice an
`fsync` that does nothing, because the background commit can precede the kill; the simulator checks that.

Two more tests changed during the review.

**The history search of the default seeds** had 50 times the usual limit, so any change of timing could
make CI run for minutes. It now has the usual limit. An undecided seed is still checked as far as
possible, another seed of its variant must be decided in its stead, and more than three fail the test.

**`EntryCacheTest.LocalCreateShowsInTheTimes...`** failed 39 of 80 runs: `stat` returned the previous
modification time. The first guess was the end of the 350 ms in which a new session invalidates after
every change, but the failures were spread over the whole run. The kernel's
`fuse_change_attributes_common()` marks the attributes valid and then stores them, and `stat` reads both
without the lock. Only a timeout of 0 would avoid that, so it is now a documented limit of P2.

| Version of the test | Failed runs | With the invalidation after CREATE removed |
|---|---|---|
| Original | 39 of 80 | |
| The two threads' `stat` calls exclude each other | 0 of 80 | 0 of 40: it no longer reached the race |
| That, and two creates per check | 0 of 60 | 30 of 30 |

## Fixed

| Finding | Fix |
|---|---|
| No include crossed the layers upward, but nothing enforced that: all layers share one include directory | `scripts/check-layers.py`, in lint |
| `Incarnation` included the header of its owner, `Node`, for the options | `node/node_options.h` |
| `fuse/session.cpp` had 795 lines and four jobs | `KernelMetadataCache`, `InodeReferences` and `InitResponder` leave it the life cycle of requests, in 597 lines |
| `node/node.cpp` also watched the lease and interpreted options, and shared a check with `volume_growth.cpp` | `lease_monitor`, `node_options` and `superblock_refresh` |
| `cli/bench_command.cpp` mixed signal handling, `/proc` and parsing with five commands | `bench_support` and `bench_history_command` |
| `format/view_codec.cpp` also held the consistency rules | `view_validation` |
| Each subcommand nested the same two lambdas | `bind_action()` |
| Five copies of the seed selection, with two environment variables | `SeedSelection`, and `ROLLFS_SIMULATION_SEEDS` only |
| Two test devices forwarded 13 methods each; copies of the probe counter and the temporary directory | `ForwardingDevice`, and the existing helpers |
| `Messenger::set_stale_view_callback()` never had a caller outside tests | Removed |
| Everyday words: `make_room`, `has_room_for`, `relieve_table`, `note_writer`, `ask_members`, `drive_ring`, `DoubtfulEntry`, `is_gone` and others | Renamed. The method was a list of every word in an identifier, and of every leading verb |

## Left

| Finding | Why |
|---|---|
| `SuspendableDevice` forwards by hand | It intercepts every command. With a forwarding base, a new command would silently bypass the suspension |
| `RejoiningNode` both rejoins and implements `NodeHandover` | The two share the incarnation and four state flags. A second class would need all of them |
| `tools/history/history_workloads.cpp` has six clients in 559 lines | One job, and no client is used elsewhere |
| `fs/file_data.cpp`, `file_lock_manager.cpp`, `write_ahead_log.cpp`, `rpc/session.cpp`: 420 to 470 lines | Each is one state machine |
| `cluster` and `monitor` link all of `node` for its control client | Downward, and there is one binary. A `control` layer would be cleaner |
| About 140 pairs of places with six lines of the same shape | Of the 70 largest, the rest are lists of constants, struct fields, overrides of one interface and parallel test cases |
| `note_change` and `vouched_sequence` in `wal` are everyday words | Private names in a file that was being changed |
| A few accessors that only tests call, such as `DiskTarget::overwrite_image()` | The simulated disk is built from the stand-in's target |

## Release 1.1.1

A second independent reading, of the changes since 1.1.0.

### Bugs

| Finding | Evidence | Fix |
|---|---|---|
| After `fstat`, `sendfile` read zeros from a file that another node extends. One GETATTR had raised the kernel's size and was still invalidating the last page when a second was answered | Beside threads that stat, seek and store: 26, 18 and 36 of about 13,000 calls, against 0 of 37,127 after; alternating runs. 1.1.0 fails that loop too | The invalidation is part of the update for which replies wait |
| A read into a mapping took the device from the caller's descriptor. After a `dup2`, inode numbers of another filesystem selected the file that the daemon writes | `ReadHasNoDestinationOnAnotherFilesystem` | The device must be the mount's |
| With more open files than fit `cache_size`, a file was queued for eviction between its LOOKUP and its OPEN, and `/proc` showed its path as deleted | 4,000 opens at 1 MiB, three runs: 19, 20, 20; after 0, 1, 0; 1.1.0 none | The queue skips open files. An OPEN that arrives after its batch has started remains exposed |
| A damaged bucket failed the create that split a healthy neighbor | `DamageTest.NeighborOfAFullBucket` | Optional splits ignore damage |

Reading found no fault in the order of the spreader's writes, withdrawn requests, `try_downconvert`, the
mirror's bounds or the successor's earlier release of locks. Three chaos runs of 240 s on 6 nodes passed,
with a cache of 1 or 2 MiB and upgrade cycles against 1.1.1, 1.1.0 and 1.0.1. Nothing ran on Linux 6.1 or
without privileges.

### Changed tests and checkers

| Change | Verdict |
|---|---|
| `NoSpreadWaitsForTheIndexLockOfALostNode` starts 1 s earlier, with a limit of 2.5 s instead of 1 s | It lost a case. Both now run |
| The size workload overlaps `stat` with `truncate`, except beside older releases | Stricter, and as before for those |
| `DetectsEarlierSize` names two rules instead of any | Stricter |
| The remount run attributes failed calls to outages | Stricter: it had ignored them. It accepts a single failed `open` for 100 s after that node's remount |
| The remount run stops the old release with SIGTERM; the upgrade run waits 5 s, not 10 s, after a version change | Less exposure. The first avoids a bug of released binaries, and the downgrade still forces the unmount |
| `NodeLossTest` and the cluster simulation use the new default mirror | Same limits. The old scope keeps its own tests and part of the seeds |
| `LockRandomTest` adds `try_downconvert` and bounds | Stricter |
| `ReplacesSupervisorWhichKeepsItsDuties` waits for the exit; `ForcedUnmountLeavesNoStaleAttributes` aborts the connection itself; history clients exit together | Same assertions |
| `BoundsARangeOfTransientLocks` expects one update instead of three | Stricter |
| The error rule of the chaos verdict moved to `call-errors.jq` | Unchanged |

### Structure

No include crosses the layers upward, and the new code repeats no logic. `store_result` is public, and the tests'
copies of it and of `change_version` are gone. `fuse/session.cpp` has grown to about 650 lines: the steps between a
result and its reply are the next part to extract.
