# Restored tests

**Problem.** An audit of release 1.3.0 by a model listed tests that had been loosened or deleted, or that no longer reached their triggers.
Most relied on `writeback` or protocol 1.1, which are gone.

**Method.** Each now uses the trigger that exists today. It was run on a build in which an environment variable disabled the named mechanism. That patch was not kept.

| Tests | Trigger today | Disabled mechanism | Result |
|---|---|---|---|
| `tune_before_fencing_hides_loss`, `daemon_crash_sync_hides_loss`, `migration_sync_hides_loss` | A write and a `chmod` that `durability=close` has deferred. The set-up requires their loss | The error of `fsync` | Fail |
| `undone_rename_fsync_succeeds`, `crash_hides_undone_rename` | Interrupted calls, which must succeed and take effect | The check of the replay | Fail |
| `inflated_size_stays_hidden`, `restart_kills_limited_appender` | An expired lease. The set-up requires an inflated size in the kernel | `SizeInflater::recover_files()` | Pass, since the rejoin refreshes the size too |
| `upgrade_keeps_soft_size_limit` | `prlimit` on the old daemon | `raise_size_limits()` in the successor | Fails |
| `round_trip_leaks_mapped_file` | 1.2.0, then 1.2.1, then this binary | `OrphanMonitor` | Fails |
| `fallocate_blocks_rollback`, `old_protocol_fallocate_reserves_nothing` | Protocol 1.2 | The preallocation | Fail |
| `failed_zero_range_destroys_data` | The same | The retention of zeroed blocks | Fails |
| `large_fallocate_zeroes_remote_data` | The same | `fallocate`, so that glibc emulates it | Fails |
| `old_protocol_short_copy`, `old_protocol_followers`, `refused_rollback_shortens_copies` | The same, and rollbacks from 1.3 | Size updates | Fail |
| `old_protocol_append_overwrites`, `finalize_returns_before_sizes`, `retired_protocol_bugs_end` | The same | Those, and the detection of `RWF_APPEND` | Fail. The first two pass if only size updates are disabled |
| `mapping_zeroes_append_old_protocol`, `mixed_release_sqlite_loss` | The same | Size updates; for the first also the one before a page READ | Pass, so their triggers are not proven |

`retired_protocol_bugs_end` replaces six expected failures of protocol 1.1. The ports of `view_notice_after_rollback`, `untraced_follower_stalls_appends`,
`release_node_ignores_freeze` and `release_coordinator_breaks_freeze` had no such run. `downgrade_drops_pending_errors` stays deleted, since
`downgrade_hides_lost_stores` and `downgrade_lifts_lost_lock_barrier` have its two cases.

The three scenarios on fragmented space also run on a volume that is converted to format 2. `queued_ring_append_eintr` needed one success of 720. Each refused write must now
succeed within 100 repetitions, and `queued_ring_append_gives_eintr` is the expected failure that accepts no `EINTR`. Requiring the success of the first repetition failed: 29 of 202 were refused again.

`contended_renames` accepts `ESTALE` for 2 exchanges between two parents plus 2% of them, instead of 20%. The unmount and the crash of an adopter were options that no test used, and are now scenarios.

## Simulator

| Allowance | Now | Result |
|---|---|---|
| A crash may undo returned changes of names | Removed, with the model of undoable changes | All default seeds pass, as do seeds 37 to 200, and 7 to 80 with snapshots |
| Any forwarded write may have an unknown outcome | Only on format 1, with disk errors, or after 25 s | The same |
| With snapshots, every call but a read may give `ENOSPC` | Only a change, while a snapshot can exist | The same |
| Undecided searches pass during live upgrades | At most three, and another seed replaces each | The same |
| Files are not compared after nodes have used undetectable damage | They always are | Seeds 1 to 125 pass |
| The tests of pools and of killed overwrites end the quarantine | They also run without that, as expected failures | Both bugs show |
| No sector is stale in the test of single sectors | One reverts to its content before the last changes | Of 150 seeds, 17 failed, all for an inode or a bucket, which is a known issue |

`WriteThatWaitsForThePoolOfItsDeadSenderIsNotApplied` still ends the quarantine: without the pool, the write does not reach the check of its deadline.
The history still has no times or permissions.

## Bugs that the manual had stated as rules

No fix was tried for these. Each has an expected failure.

| Scenario | Cause |
|---|---|
| `damaged_record_0_prevents_mount` | A node that cannot find the snapshot table cannot tell which blocks it must retain. Mounting anyway [changed snapshots](../tests/scenarios/regressions/damage/damaged_record_0_changes_snapshot.py) |
| `directory_removal_keeps_old_getcwd` | A move [gives up after 1 s](bugs/locked_parent_detaches_mount.md) beside a local change of a directory, to break a possible cycle |
| `snapshot_fails_removal_on_full_volume` | Each removal needs an inode for a copy. Without a free one, 489 of 500 failed |
| `format_1_reused_slot_fails_interrupted_call` | In format 1, the next user of a slot erases the record of its replay |
