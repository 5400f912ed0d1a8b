# Exemptions in the tests and checkers

An audit of 1.2.0 listed 21 exemptions and weakened tests. A model that had written none of them reviewed each for 1.2.1.

| # | Exemption | State | Reason |
|---|---|---|---|
| T1 | The simulator skipped the 30 s check for overlapping faults and disk errors | Narrowed | It now omits only the time in which the whole disk is paused ([open](bugs/stall_across_disk_pause.md)), or the caller's own node cannot use the disk. P5 excludes that node |
| T2 | A cached read just after an abort need only be as current as the call before it | Kept | No daemon can act after an abort. Expected failure: `stopped_node_stale_mapping` |
| T3 | A refused `open` beside a local `truncate` was not checked | Removed | No violation in 32 runs of `MountedHistoryTest` on a busy machine |
| T4 | A call that needs the lease preceded each use of cached pages | Narrowed | Loads need only a running daemon, except after a gap of 1 s, and a new client keeps loading on a cut-off node. Kept for stopped daemons (`stopped_node_stale_mapping`) and for copies (`fenced_appender_short_copy`) |
| T5 | `growth` serialized its appends | Narrowed | Two more logs take concurrent appends. Only their positions are unchecked (`append_position`) |
| T6 | A copy may miss an append that has not returned | Kept | P2 covers calls that have returned, and P5 says that copies are not atomic |
| T7 | Mixed-version runs skipped five workloads | Narrowed; removed for 1.2.0 | With 1.1.1 they run from each finalize to the rollback, and `barrier` throughout a run without faults. `MountedHistoryTest` runs all five on 1.2.1 under protocol 1.1. A run with 1.2.0 does not roll back, since its return needs no rollback; under protocol 1.1, that release loses appends |
| T8 | Mixed-version chaos runs injected no crash | Removed | A node that runs 1.1.1 at that moment gets `kill`, since that release restarts no daemon |
| T9 | Calls across a rejoin or a pause of their own node have no stall bound | Kept | P5 excludes the failed node. `RequestTimeoutTest` checks its 30 s |
| T10 | A late `SIGBUS` is accepted after lost stores to any inode | Kept | The report has no inode numbers. The mapping must predate the outage, without a sync since. A false `SIGBUS` under those conditions would pass |
| T11 | Descriptor errors for 100 s, any eviction in a partition, and `unusable_orphan` after a stall of 2 s | Narrowed | `ENOTCONN` and `ECONNABORTED` need a kill or a stop, and a majority must not be evicted. The rest is kept: a descriptor reports its loss at its next use, and the history does not show fencing |
| T12 | `EntryCacheTest` serializes its `stat` calls | Kept | It avoids an [open race](../docs/known-issues.md#outdated-attributes) inside the kernel, which has no expected failure |
| T13 | An undecided linearizability search passes | Kept | The search is exponential: 22 objects in 2,000 seeds. Every other check still runs on such a seed |
| T14 | Mount tests avoid `close` on a paused node | Kept | They could not resume it. Expected failure: `close_blocks_on_paused_node` |
| T15 | Before Linux 6.16, tests of killed callers release the writer first | Kept | That kernel blocks the exit. Newer ones run the strict form |
| T16 | Two assertions during `fallocate` were removed | Removed | `RevokedPermissionAppliesDuringATruncateOrFallocate` and `NewModeAndSizeApplyDuringALongFallocate` already assert both. The calls wait, which breaks no promise |
| T17 | A test of 40 mode changes was replaced, and a delay step grew from 50 to 500 us | Removed | The test is back, and the rename race uses both steps |
| T18 | `MissingCallbackTest` may use 512 seeds | Kept | It tests the checker, not a promise. It needed at most 7, but each change of timing draws anew |
| T19 | The eviction checker accepts 4 s in an outage with a recovery | Kept | That is the [documented rule](../docs/design/membership.md#eviction) |
| T20 | The test of 1,000 nodes is disabled | Kept | It takes minutes. `scripts/measure-scale.sh` fails on a stall of 30 s; neither runs in CI |
| T21 | Tests skip on older kernels | Kept | Those kernels lack the feature under test |

## Runs

| Run | Result |
|---|---|
| Simulator seeds 700,000 to 701,599 and 1,700,000 to 1,700,399 | No bug. Seeds 700,116 and 700,140 failed a first form of T1: the caller's own node was cut off from the disk for 30 to 33 s, and no node could evict it |
| Chaos run, 4 nodes, 300 s | Passed |
| Mixed-version runs, 4 nodes | All [leaked space](bugs/downgrade_leaks_mapped_file.md). After the fix, the rolling upgrade from 1.1.1 passed, and its chaos run had one [wrong position](bugs/fenced_append_position.md). Both runs with 1.2.0 passed, so a [second leak](bugs/round_trip_leaks_mapped_file.md) stayed within the tolerance of 16 MiB |
| `bench history` under protocol 1.1 | Only [wrong positions](bugs/old_protocol_append_position.md) |

## Tests that the fixes of 1.2.1 weakened

| Test | Change | Verdict |
|---|---|---|
| `new_job_denied_after_loss` | Its mapping got a cached page | Restored: both variants run |
| `uninspectable_calls_after_remote_change` | No `chown` before the calls that change the size | Restored: both variants run |
| `fsck_ignores_backup_superblock` | Expects a field of the report instead of a failure | Weaker, as fsck now only warns |
| `adopter_restart_frees_open_orphan --unmount` | The holder resumes during the unmount, not after the remount | Weaker. The unmount now outlasts the grace period |
| `moved_lost_file_blocks_rename` | The move precedes the rejoin | Needed, since it now fails afterward |
| `DropOfDirtyPagesFailsMsyncOnlyAfterADirectRead` | Runs only with copied write-backs | Needed: otherwise the data is now kept |
| The simulator | Accepts `EOPNOTSUPP` for two modes of `fallocate` under protocol 1.1 | Needed: they had succeeded without reserving |
