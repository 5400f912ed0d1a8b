# Open faults

The open bugs, misses and unfinished work, with the worst first in each group. Remove or narrow an entry only with its fix.

## Bugs with a scenario

The [known issues](../docs/known-issues.md) name each scenario, with its trigger and effect. [bugs/](bugs) has the attempt, the proof or the analysis,
mostly under the same name. For those in no row of this table, no fix has been built.

| State of the fix | Scenarios |
|---|---|
| **Caused by the fix of a worse bug** | `dirty_mappings_delay_size_inflation`, `extension_fails_page_read`, `late_exit_blocks_rewritten_file`, `idle_exit_blocks_repaired_file`, `freeze_delays_reclaim`, `waiting_exit_leaves_stale_page`, `uninspectable_root_chown_gives_eperm`, `damaged_record_0_prevents_mount`, `long_disk_outage_beside_one_lost_node_gives_eio`, `old_release_fails_shared_ring_write` |
| **Tried, and failed or undone** | [`lost_lock_holder_uses_older_mount`](bugs/lost_lock_holder_uses_new_mount.md), `kills_exhaust_small_converted_volume`, `contended_exchange_gives_estale`, [`crash_tears_large_synchronized_mapping`](bugs/crash_tears_large_mapping.md), `slow_disk_starves_directory_writers`, [`queued_ring_append_gives_eintr`](bugs/queued_ring_append_eintr.md) |
| **Argued to have no fix** | `noappend_write_is_appended`, `lmdb_writemap_loses_commits`, `plain_mount_accepts_copy_of_old_volume`, `format_1_snapshot_device_serves_other_file`, `directory_lock_has_several_holders`, `getlk_reports_pid_of_ofd_lock`, `rejoining_node_refuses_new_owner`, `overlay_hard_link_estale`, `disk_outage_beside_lost_node_gives_eio`, `consecutive_failures_exceed_stall_bound` |
| **Narrowed** to stores that overwrite written blocks, for which [no fix is known](mapped-holes.md) | [`kill_during_exit_hides_lost_stores`](bugs/kill_during_exit_hides_lost_stores.md), `many_dirty_mappings_exit_early`, `load_after_lost_stores`, `exit_precedes_mark_of_lost_stores` |
| **Narrowed** | `concurrent_renames_detach_mount`, `rootless_overlay_link_admits_former_owner`, `store_beside_punch_fails_fsync`, `format_1_misses_overwritten_program` |
| **Narrowed:** a pause of the whole disk adds its length | [`stall_across_disk_pause`](bugs/stall_across_disk_pause.md), [`stall_across_disk_pause_and_kill`](bugs/stall_across_disk_pause_and_kill.md) |

## Bugs by area

Some of these have a scenario. A fix was **not reached** for any, nor for the [stalls](#stalls) and the faults of [older kernels](#platforms-and-measurements).

### Lost or misplaced data

- With `durability=close`, no command lists the files with lost data, and `FUSE_HAS_SYNCFS` of newer kernels is not requested. An overwrite
  [cannot end a mark](bugs/header_patch_ends_loss_mark.md). Files that 1.3.0 has converted follow their directory's durability.
- After [another job's `fsync`](bugs/foreign_fsync_hides_lost_stores.md), the mark of lost stores can follow the exit by one commit. A job that [calls `execve`](bugs/exec_then_crash_hides_lost_stores.md) on an evicted node does not wait for the rejoin if it is uninspectable, or another process there has the file open.
- After `umount --force --lazy`, lost stores are not recorded if the job exits before the scan, the scan takes over 5 s, or the daemon lacks root.
- A snapshot shows zeros for [lost holes](mapped-holes.md#what-remains), and release 1.3.1 drops their mark after a rollback.
- From reading: `DroppedPageMonitor` records no second loss while one is unreported, and `reject_close()` does not wait for queued write-backs.
- From reading: in an outdated bucket, `verify_count()` can drop a current name of a hard-linked file that changes during the repair.
- From reading: `TableExtender::remove_extensions()` can change a frozen volume, after over 24,000 open orphans on one node.
- The data of a direct read into a shared mapping reaches other nodes up to 1 s late, and gives `EIO` if a thread uses the buffer meanwhile. It is
  [lost silently](bugs/hidden_ring_read_into_mapping_lost.md) in narrow cases. A scan of `/proc` that [blocks](bugs/threaded_munmap_loses_stores.md) can mark a file needlessly.
- The [rename of a directory](bugs/remote_directory_rename_publishes_loss.md) publishes lost stores until their node or its adopter has recorded them, and through older hard links of 1.3.0.
  A process that exits without checking `close` [can learn nothing](bugs/exit_hides_lost_stores.md) of a loss, and readers get no error in [narrow cases](bugs/unchecked_descriptor_hides_lost_stores.md), or [beyond 256 dirty files](bugs/lost_stores_readable_before_rejoin.md).
- A directory rename that needs no lock of a failed node can [precede its recovery](bugs/directory_rename_after_kill_publishes_loss.md), and then publishes its lost stores.
- The `stat` of a closed file that gets no CPU from before a crash of the daemon until after the next `open` [can zero](cached-size.md#what-remains) newer records.
- A member of 1.2.1 ignores the [claim](reference-claims.md) of a restarting daemon, and can free its open orphans if it runs out of space or the rejoin takes over 25 s.
- A process that loses stores in `munmap` is not signaled if another one loaded the pages, and it opened the file before a live upgrade or a restart of the daemon. Its file then gives `EIO`.
  An uninspectable `sendfile` can read the page that [`munmap` waits for](bugs/munmap_after_lease_expiry.md) after that has become stale.
- Unconfirmed stores [can tear](bugs/crash_tears_stores.md) in a crash: above 4 MiB, [after 10 s without a write-back](bugs/starved_worker_tears_mapping.md), on a [full volume](bugs/sqlite_wal_loses_commits.md), and in an unlocked file if its pages are not watched.
- A node that has opened SQLite's index only with `O_RDONLY`, [starts no recovery](bugs/sqlite_read_only_reader_misses_commit.md) of a dead writer's commit, and gets an error.
- Before Linux 6.16, the write-back barrier gives up after 250 ms if the holder of the kernel's inode lock may be waiting for
  it. If that thread was only starved, its write-backs are lost, and reported ([mappings](coherent-mappings.md#limits-that-remain)).

### Damage and repair

- A sector that reads back correctly and reverts later is served without an error, and `fsck` misses such a reverted rename within one directory.
- A converted group whose last record is in use has no copy of its header.
- Record 0 has no copy. If it is zeroed on a volume without snapshots, that is listed as damage, but no quota is enforced or set until `fsck --repair`.
- An online repair [can miss the lost link](bugs/online_repair_leaves_file_nameless.md) of a file with several other links that keep moving, and a second one [can bring back a name](bugs/second_repair_adopts_leaked_bucket.md).
  A quota whose top directory has lost its name and its inode can be deleted only after `fsck --repair`.
  `snapshot diff` waits 30 s for a lost copy of a record.
- `fsck` can omit its warning for a snapshot that has lost the inode of the root, or of a directory whose name is lost too, since its walk reaches no entry of those. So can any check after the repair.
  The repair lists all snapshots that may be affected. `SnapshotRepairTest.DamageGives*` failed for that in 3 of about 700 seeds (442, 607 and 632).
- A crash within a [commit of one round trip](commit-round-trips.md#rules), together with a damaged home of its entry, can leave a torn block that gives `EIO`. Release 1.3.1 wrote the block first.
- The scrub does not check [subdirectory counts](directory-terms.md#left-to-do), so only `fsck --repair` corrects a lost tally.
- From reading: if `fsck --repair` finishes an interrupted `FALLOC_FL_ZERO_RANGE`, `clear_range()` makes blocks unwritten that a snapshot needs, so they [have two owners](bugs/repair_leaves_two_owners.md).
  The next repair may fail too, since `plan_copies_of_shared_blocks()` can take the owner of the snapshots for an inode to rewrite.
- The conversion of a directory restarts after an interruption.
- A transaction above half of a log of format 2 fails the node's incarnation. The largest known one takes 49%, by calculation only.
- A stale bucket together with a stale bitmap and stale copies of its header makes the repair [erase a live inode](bugs/repair_finds_discarded_files.md), which it reports.
- In format 1, a [damaged last log entry](bugs/damaged_last_entry_dropped.md) without an intact copy is dropped silently unless an `fsync` has confirmed it, and a damaged log header
  [needs an outage](bugs/damaged_log_needs_outage.md) of all nodes. So does a [damaged slot](bugs/damaged_slot_hides_names.md), which gives `EIO` in all shared directories.
- In format 2 that remains for a sector that leads to pending names and is damaged between the replay and the adoption. A table sector without a copy in the log leaks
  its space until a repair.
- An old disk image that is restored under live nodes corrupts the volume. It is [noticed](bugs/restored_image_under_idle_node.md) after up to 1 s, and only if a live log has an entry since the image.
- After a repair without space has [left blocks with two owners](bugs/repair_leaves_two_owners.md), removals free nothing, and some writes and mappings fail until the next one.
- In format 1, the salvage of a damaged log can put [an old version](bugs/replay_restores_stale_sector.md) over a destroyed sector, if that version is at most the number of lost entries plus 1.
- A snapshot notices [a resumed writer](bugs/snapshot_ignores_resumed_writers.md) only at its heartbeat. Until then, data without checksums [can be another file's](bugs/snapshot_misses_unordered_change.md).
- [Some data has no checksums](../docs/limits.md#checksums).
- An [online repair](scrub.md) leaks space, and can leave a link count too high, until an offline repair.
- A file whose inode is damaged can be removed or replaced by a rename, but not opened with `O_TRUNC`.
- `fallocate` loads all leaves of its range at once, which takes about 0.3% of the written size in memory, beyond `cache_size`.
- A restored copy with the reservations [keeps the secret](bugs/reserved_copy_blocks_original.md) on a device without a WWID, or if none was recorded. It can then block the original.

### Failures and rejoins

- An [interrupted change](interrupted-calls.md) still gives `EIO`, also on a `hard` mount, if its record is gone: after 16 further replays of its slot (in format 1, once another node
  reuses it, which only a coordinator that has seen the failure avoids), after a salvage, if it overlaps the conversion to format 2, or if it was forwarded, the sender was unreachable for 25 s, and the server has restarted or speaks protocol 1.2.
  So does one whose file was freed or whose process lost a file lock, and every resent call if one was running at two crashes in a row, or at six by `SIGKILL`.
  A rejoin or a crash [forgets](handover-audit.md) which calls the kernel repeats, so one that loses a second race gives `ESTALE`.
- In one simulation, two forwarded appends had an unknown outcome 23 s after their sender's eviction, while their server was upgraded live. Not traced.
- Under [congestion](congestion.md), 16 real nodes had 2 evictions in 45 s at 10 Mbit/s and 12 at 3 Mbit/s, against a target of none (one run each). Each suspicion moves shards, which adds traffic.
  A congested link can delay a call by 20 s that count toward no outage, so a further failure can exceed the bound of 30 s.
- `cluster grow-disk` reports an error while the mount of a killed node remains.
- The successor of a daemon of 1.3.0 does not get `LockHistory`, so it can take a failed first append for the rest of a call, and fail the next write too.
- Before Linux 6.9, a crash of the daemon shortens a large append without failing the next `write`, so a write loop can repeat a part.
- On disk format 1, `linkat` of an `O_TMPFILE` file gives `ENOENT` after a rejoin.
- A daemon in another network namespace gets no fork events unless it may enter that of PID 1. Only the refusal has been observed, so the switch is untested.
- A daemon with neither the connector nor perf events lets an orphan [write after a lost lock](bugs/lost_lock_unreported_orphans.md). A former holder [can write through an older mount](bugs/lost_lock_holder_uses_new_mount.md).
- From reading: `LostLockBarrier` reads `/proc/PID/stat` on the event loop. On a kernel that sends FLUSH under `exec_update_lock`, a caller in `execve` would deadlock the daemon. Linux 7.3 does not.
- During a lease expiry, `munmap` waits for at most 256 dirty files, since each [blocks up to two threads](mount-worker.md).
- With 100,000 open orphans, the first read after a crash of the daemon took 7.7 s. On saturated CPUs it took 10 s, against a target of 8 s, and reading all took 28 to 44 s (one run each), or over 100 s at a load average of 200.
  Each file gets a forced size update.
- The resident size exceeds 1.4 times `cache_size` plus 64 MiB in two cases. 100,000 open orphans take 429 MiB at `256M`, and 491 MiB after a crash of the daemon.
  256 large writes that start at once take 208 MiB at `64M`, since the request memory does not depend on that option.
- Beside the write-back of large mappings, another job's p99 is [about 50 ms](write-back-isolation.md) on a loaded machine, against a target of 25 ms.
- Beside a flood of writes or creates, another job's p99 is [up to 8 times](job-isolation.md#results) its 0.4 ms, against a target of 5.
- The chaos run with `SEED=4108 DURATION_S=600` [failed one of two runs](bugs/chaos_run_stalls_opens.md), with stalls of up to 55 s in `open` on healthy nodes. Not traced.
- When `scripts/measure-scale.sh` killed 50 of 1,000 nodes of 1.2.0, a survivor stalled for 35.2 s (one run). That history has not been repeated on 1.3.0.
  [Lighter runs](separate-machines.md#1000-nodes-on-32-cores) gave 5.5 s at 2,000 files/s and 13.9 s at 5,000, against a target of 10 s. The p99 without a kill is 246 ms, against 25 ms.
- Among [1,000 nodes](separate-machines.md#a-collapse-without-a-fault), a saturated link of the coordinator or of the disk evicts healthy nodes. Overlapping live upgrades on saturated CPUs evicted 22 of 950, which was not traced.
- A live upgrade from 1.3.0 or earlier [gives up](separate-machines.md#rolling-upgrade-of-64-nodes) on a node that always has a request older than 1.2 s. Two rolling upgrades from 1.2.1 on 32 overloaded machines therefore never reached the finalize.
- After a pause of its whole machine, a fenced node can answer from its caches for up to 1 s. `san-test.sh multipath` got one old size on Linux 6.1,
  50 ms after a pause of 9 s. The cause is inferred ([late callers](late-callers.md#what-the-kernel-forces)).
- `san-test.sh iscsi` failed once on Debian's kernel on a busy host: a second mount of the device timed out instead of being refused. Not traced.
- `san-test.sh iscsi` [failed two of four runs](platforms-1.3.md#san-scenarios) for 1.3.0, with stalls on an overloaded host and with one old size after a pause. `fuse-test` fails in its setup.
- The private scratch files of the peer harness take [two commits each](platforms-1.3.md#other-filesystems), and reach a sixth of the rate of 1.1. Not traced.
- With a load average of 1,000 on 8 cores, `sendfile` of a file that 64 nodes have open with `O_RDWR` has taken up to 31 s, since each takes its lock in EX.
- After a lazy unmount, or without privileges and a path, a remote shrink of an open file can scan all descriptors in `/proc`, and the shrinking call waits.
- LIO deadlocks if a node is preempted while its own preemption waits for a slow write ([fencing](san-fencing.md#an-interrupted-preemption)). On disk format 2, that takes a device that is not recognized as LIO.
- For an hour after a failure on a full volume, [withheld blocks](../docs/late-writes.md#tolerated-delay) can give `ENOSPC` to overwrites and to writes of preallocated blocks, and `EIO` to a scratch file that awaits its restoration.
  Overwrites failed after three or four kills.
- Simulator seed 1199 once [stalled for 30.2 s](bugs/simulator_seeds_on_small_volumes.md) on a nearly full volume across two failures, and then gave `ENOSPC`. [Two failures of a disk path](bugs/two_disk_failures_evict_node.md) can evict a node.
- A replay waits for every member, and for up to an hour if the spare space is exhausted. Joins are refused before that, so only repeated writes or simultaneous joins exhaust it. Each mount in a failed node's slot takes up to 64 KiB of it.
- [Late writes](late-writes.md) are not tolerated for metadata on format 1. These are not covered: a failover in under
  100 ms on SCSI or 1 s on NVMe; the writes of a killed `mkfs` or `fsck --repair`; the zeros of a fenced
  node's growth; a reused log on format 1; and [both superblocks](bugs/late_writes_revert_both_copies.md), if their writer is fenced or runs 1.3.0. Under protocol 1.2, one reverted view and a crash of all nodes can need `fsck --repair`.
- A host with the initiator name of another that is [paused throughout the check](bugs/cloned_hosts_join_together.md) is not refused; the paused one stops when it resumes. On iSCSI, no node joins beyond about 800 registrations.
- Calls [wait instead of failing](bugs/soft_mount_waits_forever.md) if all members of the view answer and lack the disk while a new node has taken over the volume. They fail
  during an outage of the whole disk if half of those members are also unreachable, or one after 30 s.
- While the disk does not answer, a killed daemon stays, with its sockets open, so peers notice its death only by its silence.
- A dead node's robust mutexes [stay locked](bugs/lmdb_hides_last_commit.md), except those of LMDB 0.9. A futex [wakes no remote thread](bugs/remote_semaphore_post_ignored.md) that is uninspectable, or uses io_uring or priority inheritance.
- A temporary file that was linked after a rejoin [can stay allocated](bugs/linked_temporary_file_is_never_freed.md) after its removal if its holder runs 1.3.0, and probably across a live upgrade.
- A member that starts to unmount during `grow` [can delay](bugs/grow_stalls_first_fallocate.md) a first `fallocate` by 30 s. At a disk latency of 1.4 s, `upgrade node` gives up.
- SQLite once reported `file is not a database` on a resumed, evicted node with the former `writeback`. Not traced.
- A fatal signal does not end the wait for a kernel lock behind another call. While the request memory is full, a killed process whose request
  is unread waits too, and the 30 s of a request start only when it is read. That limit yields for a blocked invalidation, a killed caller, and a stall
  of 20 s; the daemon can then hold as much as the callers' own buffers ([scheduling](request-scheduling.md)).
- The mount ends after 30 crashes of its daemon in a row, and after [some crashes](bugs/crash_at_commit_ends_mount.md) at the commit of a live upgrade under a supervisor of 1.2.1.
- With 35% of the CPUs taken by the host, the main job of 1.2.1 fell behind, and scratch files finished up to 32 s late ([cost](cost-1.2.1.md)).
- Not traced: a [stall of the whole cluster](capacity-1.2.md) on 1.1.1 without a fault, and [two nodes fenced](large-volumes.md#the-unclean-stop) in a clean stop.

### Names and permissions

- The peer traffic of a node of 1.2.1 [can be read](bugs/altered_peer_frames.md). A host without the secret can delay joins by opening 4,096 connections during each handshake.
- An uninspectable caller can still [apply an old ACL to a new group, or restore an old mode](pushed-permissions.md#two-races) for one check, if it does not run between its reply and a remote change.
  A non-owner's `chown(path, -1, -1)` [has no effect](bugs/chown_keeps_set_id.md) instead of `EPERM` while the node has the file open for writing.
- An overlay can [refuse a permitted caller](bugs/overlay_refuses_caller_without_capabilities.md) after another node or an ACL has changed the permissions, or after a restart. Through one, root without capabilities keeps a directory's set-group-ID bit when it removes an ACL.
- An uninspectable change of a name that depends on supplementary groups [gives `ESTALE`](bugs/uninspectable_changes_give_estale.md) after two overlapping changes of the permissions, and that of nfsd or `bind` after one.
- A POSIX lock can [outlive its process](bugs/posix_lock_outlives_process.md) if the descriptor is closed during the wait, and the caller is uninspectable.
  It also [stays after a `dup2`](bugs/posix_lock_leaks_after_dup2.md) of such a caller, or one just before the request arrives.
- After another node's `chown`, the new owner [gets `EPERM`](bugs/new_owner_gets_eperm.md) until a `stat` or a lookup: under protocol 1.2, except for an open regular file.
  If either node failed meanwhile, it does until the refresh after the recovery or the rejoin has reached the inode. So can a [`linkat`](bugs/link_after_remote_chmod_eperm.md) of a file whose set-ID bit an uninspectable `fallocate` or copy has cleared.
- `stat`, `access` and the refusal of an `open` can use [old attributes](../docs/known-issues.md#outdated-attributes) on a healthy node, also if a daemon without root cannot reach the file.
  A name or attribute can be 1 s old if a caller stalls in the kernel after its reply ([late callers](late-callers.md)). For an absent name, that is 10 s.
- `check_moved_inode()` answers some revalidations of hard links with `EINTR`, to keep the mounts on their dentries. The kernel hides the call, but does not force that error.
- In races, the [wrong file's watches](bugs/rmdir_hides_live_directory.md) can end.
- `RENAME_NOREPLACE` can give a [false `EEXIST`](bugs/rename_claims_twice.md) if its node is evicted or upgraded between its lookups, and another node removes its cached source and adds the target meanwhile.
- A racing directory rename with `RENAME_NOREPLACE` once gave `ENOTEMPTY` instead of `ENOENT`. Not traced.
- The `link` of a name that [keeps being replaced](bugs/link_of_replaced_name_enoent.md) fails for up to 1% of the calls with three local callers, against 0.25% on ext4.
- The handle of an uncached directory can give `ESTALE` if it is renamed remotely while a local rename is pending, or its lookup takes over 1 s
  ([handles](file-handles.md#pitfalls)). With `O_PATH`, a handle [finds a removed file](bugs/handle_opens_removed_file.md) for about 5 ms, if that was in use during an earlier remote change.
- A starved thread delays another node's change of a file whose first LOOKUP or CREATE reply it has yet to process. Avoiding
  that costs a request per scratch file ([late callers](late-callers.md#what-the-kernel-forces)).
- `open` with `O_CREAT` can fail with `ESTALE` after two races in one call, if its caller is outside the daemon's PID namespace or
  does not run for 1 s.
- A thread that is preempted between finding a dentry and sending its LOOKUP, for the whole local move of that directory, still detaches
  the mounts below it. A directory that is renamed to a path that a local mount covers, or whose move a crash of the daemon interrupts, keeps its old path
  until its new name is looked up ([renames](remote-renames.md#what-remains)).
- `getcwd` is old, and a lookup of the old name [gives `EINTR`](bugs/overdue_move_detaches_mount.md) if mounts are below it, once a local call has held either parent for [25 s, or 1 s](bugs/locked_parent_detaches_mount.md) beside a local change of directories,
  or after 1 s of [repeated moves](bugs/directory_moves_stall_node.md). Without root, a move needs a searchable path.
- If a daemon without root cannot open the parent, the [reuse of a remotely removed name](bugs/reused_name_breaks_getcwd.md) has those effects too.
- A path through a directory that another node has just moved [gives `ESTALE`](bugs/moved_directory_open_estale.md) if, at both attempts, a local `rename` holds its locks and has not sent its request.
- A lookup of overlayfs or nfsd under a directory's lock can [wait 11 s](bugs/absent_name_blocks_directory.md) for cached absent names. From reading.
- `directory_rename_estale` got one `ESTALE` on saturated CPUs, and none in 132,000 further renames. Not traced.
- One `rename` gave `ESTALE` [in 142 freezes](bugs/upgrade_fails_directory_rename.md).

### Sizes and times

- A `sendfile` that is preempted across a remote append can return [zeros](cached-size.md#what-remains).
  Beside remote appends and extending truncations, a page gives `SIGBUS` or `EIO` in 2 of 55 runs (`extension_fails_page_read`). This is new in 1.3.0.
  One hang of `mixed_size_changes_deadlock`, before its last fix, was not traced.
- Without a lease, an append can also give `EIO` behind a `copy_file_range` that extends nothing. The daemon treats the size as unstable during every copy, but the kernel only during an extending one (from the source).
- Without root, `sendfile` can [stall](bugs/disk_pause_fails_sendfile.md) beside a remote `link`.
- The signal for lost stores also [kills a process](bugs/lease_loss_kills_reader.md) that is unmapping a read-only mapping of an `O_RDWR` descriptor.
- The supervisor of a stopped daemon inflates no size of a file with a writable descriptor. Without a lease, a `SEEK_END` lock uses the last size seen.
- Descriptors that 1.1.1 opened do not count for `ETXTBSY`, and after a return to that release and an upgrade through 1.2.0, a close can [cancel another's count](handover-audit.md).
  `EDEADLK` [misses 32-bit callers](bugs/i386_mapped_read_lost.md).
- A persistent file that is created with `O_RDWR` among scratch files shows in the times of its shared directory on other
  nodes only when its first write or its close returns, or after up to 1 s.
  The unlink of such a file that is still open and unwritten can lag by 1 s too. If its node dies in
  between, the name can survive without the time ([directory times](directory-times.md), [backlog](directory-backlog.md)).
- In a [term](directory-terms.md#left-to-do), a failed writer's last change, which had not returned, can show in the names before the times if the server takes over 1 s during the adoption.
  A scratch file changes no time if its node's clock is behind the term's latest time.
- The time that a scratch file gave its directory is lost if its writer and all nodes that have reported it die within 25 s.

### Space

- The [independent check](verification-1.3.md#runs) on 64 nodes reported a false `EDQUOT` for two creates, without a fault. [Removed files](bugs/unlink_then_create_gives_edquot.md) were the probable cause, and still can be if a kernel is slow to forget one.
- On disk format 1, [appends to blocks that 1.2.0 has preallocated](bugs/full_volume_overwrite_enospc.md) can take the reserve of a full volume, and large overwrites then
  fail too. A volume that 1.1.1 has filled has only that release's smaller reserve ([preallocation](preallocation.md#a-low-reserve)).
- If the volume first fills while a fenced node can send no claim, its scratch files [give `EIO`](bugs/full_volume_scratch_unreadable.md) until space is freed. `ENOSPC` in a downconversion can force a rejoin.
- On a volume of an earlier release, files can already have the reserved records, so without a free inode, `unlink` can [give `ENOSPC`](bugs/full_volume_unlink_enospc.md).
- Under a [snapshot](snapshot-retention.md) on a full volume, a store to a page that was written back during its creation relies on the reserve.
  Without a free inode or a reserve of records, a pending name or a scratch file's directory time cannot be stored until a snapshot is destroyed; that case has no test.
- The index of the dead lists has no copy. Its loss, or that of a list's block, leaks the retained space and makes `snapshot diff` compare all files; an offline repair frees that space. One node at a time frees that space, at about 5,000 files/s.
- On a nearly full volume with snapshots and overlapping faults, a call can wait for 31 to 38 s before its `ENOSPC`, which breaks P5: 2 of the first 1,356 seeds of
  `SnapshotSimulationTest`, such as 932. [One cause](bugs/removal_under_snapshot_stalls_node.md) of such waits is fixed, and those seeds have not run again.
- Also without snapshots, an append to a full volume can wait over 30 s for its `ENOSPC` across two successive failures. A new volume that has grown from 256 MiB can give `ENOSPC` to `unlink`.
- Freeing the 500,000 orphans of a dead node took 55 s of P3's 60 s on a busy machine.
- After a conversion by 1.3.0, a tester twice saw `quota check` report about 350 uncounted inodes, probably orphans, while `fsck` was clean. Not traced. A live upgrade fails a running `quota set` or `quota delete`.
- [Quotas](quotas.md): `quota check --repair` cannot correct an account that keeps changing.
  After damage to the quota table or a slot table, the counters are wrong until a repair. A hard-linked file [stays unlimited](bugs/deleted_quota_exempts_linked_file.md) if its quota is deleted after its other tree has got one.

### Reports whose scripts are lost

Tester models reported these on a development version whose commits are lost. They are not confirmed on this code, and the list is incomplete.

- Losses: the child of a process that lost its range lock overwrites the new holder's data. A slow uninspectable read into a shared mapping is lost.
- Commands: wrong advice to run `rollback --to 1.2`. No current message has it.

## Missed targets

### Targets of 1.3

- `src/fuse` has about 25,800 lines, against a target of under 23,094. The first two tables of the known issues are not empty.
- The [capacity](capacity-1.3.md) is 15,938 files/s against a target of 22,000, and no higher than that of 1.2.0. Three series gave 1.17, 1.18 and 1.65 times 1.2.1, against a target of 1.5; the last one understates 1.2.1.
  No search had trials of 300 s. The capacity with `--fsync` was not measured, and that with quotas and snapshots too coarsely for its target of 95%.
- At 12,000 files/s on 64 nodes, the scratch p99 was 348 to 614 ms while [200 quotas and 24 snapshots were created](capacity-1.3.md#with-quotas-and-snapshots). The quotas took 43 s. The cause was not traced.
- A cold `du` is 2.97 times as fast as on 1.2.1, against a target of 3, and takes a LOOKUP per file in a single directory. A long search path is fast only within 10 s of its last lookups, and 10 s after its last change.
  With ACLs, Linux 7.3 sends a GETXATTR for each path of an ordinary user through the root directory ([listings](listings-and-lookups.md)).
- At 5,000 files/s on 64 nodes, the scratch p99 [misses 6 ms](capacity-1.3.md). In the [first 5 s](cold-start.md) of a new cluster it is 37 ms, against 25 ms.
  A file that a second node opens
  takes about 22 sends by counting, against a target of 15 ([designs](capacity-attribution.md)).
- The [rolling upgrade of 64 nodes](upgrade-1.3.md#runs) failed its check of the logs: three nodes could not lower a cached size during the return to 1.2.1. Not traced.
  The slowest live upgrades [miss the pause target](../docs/handover.md#pause). `METHOD=remount` has not run with the whole cycle.
- A chaos run has passed on 64 nodes only at a tenth of the load, or [for 200 s](overload-1.3.1.md). At the full load, seed 999 [failed](bugs/rejoined_node_stalls_size_updates.md).
  Its repetition on `2fbb6a1` was stopped in its final checks, without a verdict. In both runs the CPUs were saturated, and after two minutes the scratch rate stayed near 1,000/s of 5,000 for most of the time.
  The [history's own load](overload-1.3.1.md) saturates the CPUs; the farm alone catches up.
  On `33edbb9`, seed 999 passed for 300 s at 5,000 files/s with `SCALE=0.5`. After a pause of the disk and further faults, its backlog reached 52 s and took 150 s to drain. On 24 nodes at 2,000/s, that of a 14 s pause drained in 5 s.
  With the history beside the farm, 64 nodes of 1.2.1 saturate 32 cores. The rolling upgrade then never reached 5,000 files/s. With `HISTORY_INTERVAL=1s` it upgraded only 9 nodes in 4 minutes,
  without a failed call, and was stopped; the slow upgrades were not traced. A chaos run of `fed3a3f` with seed 999, beside builds, fell 6 minutes behind and was stopped without a verdict.
- The main job takes 1,560 us of CPU time per scratch file at 15,000/s, against a budget of 700 us at 30,000/s. One predictor that gains only 7% is kept ([CPU time](cpu-time-1.3.md)).
  `SCHED_BATCH` has not been measured beside real renderers.
- The kill of one of 64 nodes was [measured](../docs/benchmarks.md#kills-snapshots-and-quotas) once, at 72% of the capacity instead of 80%. Sequential writes reach 550 MB/s, against a target of 600.

### Stalls

- At 545ff0fb, `GrayFailureTest.ClusterKeepsItsPromisesUnderRandomLoad` fails for 1 of seeds 1 to 1,000 (906). A lookup of a shared directory on node 4 begins 24 ms after the disk of node 1
  has become slow (117 ms). Node 1 is demoted, and no node is a suspect. The lookup returns 0.2 s after the end of that fault and of a following disk pause, with a stall of 31.4 s.
  The wait was not identified. Inspect the retries of `AttributeOperations::query_and_report()` first: they have no bound, and a gather awaits a commit of every member.
- A node that dies in the 20 ms in which a [snapshot](snapshot-creation.md) suspends pending names can stall the creates of that moment until its recovery, since they need
  buckets that it holds. That is reasoned, not measured. No snapshot can be created while a node is unreachable, or with round trips of 400 ms.
- After the loss of a [term's server](directory-terms.md#left-to-do), `stat` of its directory waits for as long as other nodes keep failing, since a gather needs an interval without recoveries.
- [Some costs](many-watchers.md#what-remains) of revocations, and of fencing on disk format 1, still grow faster than the node count.
- Release 1.1 exceeded P5's 30 s on saturated CPUs: by 1,000 nodes that read and append to the same files, and, with up to 40 s, by 64
  nodes that append to 16 logs without forwarding after a failure. For 1.2, the first was only [simulated](read-forwarding.md).
  Nodes that reopen a log for each append and never read it still take its lock in turn.
- Some [slow and stuck nodes](../docs/slow-nodes.md#not-detected) are not detected. In a cycle of waits that passes through the kernel,
  a waiter can be evicted before the root. A lagging coordinator is evicted instead of demoted, and below a latency of 0.4 s keeps its role ([slow nodes](slow-nodes.md)).
  Slow nodes were injected on at most 64 nodes, never on a block device, and never with a limited disk bandwidth. The rule for a busy event loop has only a unit test.
  A node that runs 10% of the time stays, and took the others below 90% of their rate in 9 of 43 s.
- A failed replay is retried with the locks held, a failure during a recovery adds its own timeout, and an outage of the whole disk stalls
  calls for its length ([repeated failures](repeated-failures.md)). Shared file locks can starve an exclusive one.
- A [pause of the disk](bugs/stall_across_disk_pause.md) that began 6 s after an isolation stalled a read for 29.5 s if it lasted 20 s, and for 34.5 s if it lasted 25 s (one run each).
  A kill during a pause of 28 s gave 28.9 s in three runs on saturated CPUs, and 30.6 s in one, which was not traced. A [chaos run of 1.2](verification-1.2.md#results) had 36 s in that case.
- A call waits for the SCSI timeout of 30 s if a command that it needs is lost.
- Until its recovery, a lost node blocks the writers of all 32 records of a range that it has read, also a create that reuses one. A
  persistent change or a listing of a directory that it used waits too, with the calls behind it on that node. After the loss of two nodes at once,
  or of the adopter of a slot, all scratch files wait for the recovery ([name locks](name-locks.md)).
- Without a free inode, a pending name [of 1.2.0, or one that exhausts the reserve](bugs/full_volume_listing_hangs.md), makes listings of its directory
  wait until one is freed, and the unmount or upgrade of the creator fails.
- A change by another node expires all cached names of files in its directory, not one.
  Directories move at about 85/s in the whole cluster ([readers](readers-beside-writers.md)).

### Costs of coherence
- A lost node that had the times of a directory cached stalls persistent changes there until its eviction ([directory times](directory-times.md)).
- A lasting create in a [term](directory-terms.md#left-to-do) holds the kernel's lock on the directory for its commit and announcement, which limits one node to about 1,400/s there.
  Each GETATTR of a busy directory reads `/proc/TID/stack` on the event loop, which lowered the prototype's `stat` from 53,000 to 29,000/s. Neither was measured on this code.
- A sparse file gives `EIO` for its [holes](mapped-holes.md#what-remains) until `sync FILE`, also if the dead node had only loaded them, or had synchronized the file beyond 4 MiB.
- On Linux 6.6 to 6.15, each `read` of a node with writable pages first inspects its caller in `/proc`. Not measured ([mapped reads](mapped-reads.md)).
- The [write intent](recorded-losses.md#the-write-intent) of format 2 adds about 2 ms to each turn of a node at a writable mapping. A load commits it even during a freeze.
- [Render jobs](render-jobs.md) are 1.3 times as fast as on MooseFS with `durability=close` and seals, against a target of 2. With the defaults, MooseFS wins 9 of 20.
  The first sequential read of a sealed file ran at 206 MB/s against 465 in one run, and at 589 against 424 in another.
- Each `write` of a file, any use by another node, and below 4 MiB each local `stat` or `open`, drops all of its writable pages, and its lock moves for the whole file. Three nodes
  reach about 100 locks/s each in `ping_pong -rw -m` ([mappings](coherent-mappings.md)).

### Budgets and rates

- [Writers](deferred-writes.md): with `durability=close`, sequential writes reach 0.89 GB/s of 1.5, and `rsync` of small files gains nothing, since it sets attributes after the `close`.
  By default, the writers of one file on one node take a commit each, so 12 on 3 nodes take 5.8 times as long as with a file each, against 2. A write above 512 KiB moves the lock, and one of 64 KiB takes four disk commands.
- [Commits](commit-round-trips.md#left-to-do): writes of 64 KiB still take two disk round trips. Incompressible writes of 4 KiB reach 1,194 to 1,290/s, against a target of 1,400, and those of 32 KiB are 8% slower than before on a limited disk.
  `tar -x` with `durability=close` takes 2.42 to 2.58 ms per file, against a target of 2.5 and about 1.7 on 1.3.0.
- A `stat` on another node makes later overwrites of a deferring file's data wait for their commits.
- One node makes about 650 scratch files/s in a shared directory, against a target of 1,100. No [protocol floor](name-path.md#floors) met 25 ms at 24,000 files/s there.
- Above the capacity, the scratch p99 rises steeply. Daemons that are
  [bound to CPUs](cpu-binding.md) lengthen the tail of a new cluster on one machine, and a real-time task on such a CPU
  delays calls by about 0.5 s, at most once in 30 s.
- Nothing reports an outdated [optimization profile](user-time.md).

### Last measured before 1.3

These were misses or losses then, and have not been measured again. Each link has the figures.

- Sequential 4 KiB reads, [appends of 64 nodes to one file](read-forwarding.md), scratch files [beside streams](stream-threads.md) and
  [persistent names in one directory](directory-times.md) were slower than in 1.1.1.
- A scratch file exceeded its budget of [coroutine frames](user-time.md), and one that a second node opens that of [round trips](name-locks.md).
- `rm -rf` and `bench listing` [missed their rates](range-locks.md).
- Only [1.1](benchmarks-1.1.md) has figures for the capacity with `--fsync`, and for 40 million files. The resident size under load and the stall of a huge page fault
  were never measured with the [heap on huge pages](cheap-messages.md).

## Not built

- **A scrub of what only snapshots have.** Reads and `fsck --verify-data` verify it, and the damage list omits it.
- **A diff in proportion to the change for hard links across directories**, which need a [walk](../docs/backup.md#cost).
- **ACLs without a remount.** The kernel fixes `FUSE_POSIX_ACL` at INIT ([settings](live-settings.md)).
- **Change notification across nodes.**
- **Soft quotas.** `top` does not attribute the write-back of a mapping to a user or process.
- **The kernel's cache of listings** ([obstacles](range-locks.md#tree-walks-again)).
- **Shared pages of unsealed assets.** Each `mmap` of such a file makes its other mappings on that node fetch their pages again.
  Programs and libraries keep theirs ([attempts](page-cache.md#mapped-assets)).

## Not tested

### Platforms and measurements

- Sealed files have not been tested on a kernel before 6.6, or with a daemon without root.
- A gateway has not been fenced while a client held a lock. The barrier, which then refuses the changes of all clients, was tested with a loop device.
- The checks of the initiator and of the write cache have not run on NVMe, nor the renewal after a lost heartbeat on a device.
- The fixes for [cloned hosts](bugs/cloned_hosts_join_together.md), [path errors](bugs/multipath_error_fences_node.md) and [medium errors](bugs/medium_error_stops_recovery.md) have run only against mocks.
  The [tests of 1.2.1](verification-1.2.1.md#not-tried) had no SCSI or NVMe target, kernel NFS server, older kernel or mount without root.
- [Enterprise Linux 9](enterprise-linux.md): no writable `MAP_SHARED`, and no run on an installed system. Four runs in starved
  emulators had stalls of 31 to 39 s, which were not traced.
- In the [restart of a daemon](daemon-restart.md) on a kernel without RESEND,
  calls in flight fail at once, so a forwarded write can follow its `EIO` by up to 3 s,
  a failed LOOKUP detaches the mounts below its name, and a request older than 65,536 others gets `ECONNABORTED`, or hangs
  the mount if a thread of the dead daemon waits for it. Before Linux 6.18 and without root, a name whose invalidation the crash prevented keeps
  its file until the kernel needs memory.
  The failure of resent requests after a second crash has no test. `top` cannot tell a lost node from an unmounted one.
- The examples of [Containers](../docs/containers.md) have not run with Docker, Podman or Kubernetes. Podman 4.3 could not start a container, since the test machine did not let it raise `RLIMIT_NOFILE`.
- Name revocation has not run on a kernel without `FUSE_EXPIRE_ONLY`. After a live upgrade from 1.1.1, a kernel before 6.2 that has
  it (EL9) counts as lacking it.
- The comparison with other filesystems was [measured only for 1.1](measurements-1.1.md).

### Gaps in the tests

- These tests were weakened for 1.4, and are not restored:

  | Test | Change |
  |---|---|
  | `MixedVersionTest.RejoinsAmongOldNodes` | It has lost its checks of the frames on the wire |
  | `releases_replay_log_with_copies` | Deleted, so nothing tests a repair of this release's log by 1.3.1 |
  | `DirectoryTimesTest.WrongPredictionShowsWithinASecond*` | It allows almost 1 s instead of 250 ms, since the [rule of 200 ms](directory-terms.md#gains) was deleted |
  | `DirectoryTimesTest.LateUnlinksWithoutAQueueArePersistent` | Inverted for the same reason, as `SlowScratchFilesDoNotUpdateTheTimesRecord` |
  | `FailureTest.PartitionOfLargeCluster*` | They halve their heartbeat interval |
  | `SectorDamageTest.FindsWrongData` | It falsifies the model instead of using real damage |
  | `ring_read_into_unwatched_pages` | It avoids a [new false failure of `msync`](bugs/hidden_ring_read_into_mapping_lost.md) instead of asserting it |
  | `LostAllocationTest.RevertedHeadersAndBitmaps*` | It expects the known failure on converted volumes too |
  | Many scenarios that were ported to 1.3.1 | They pass without reaching their original bug |

- `FencedNodeWritesNothingAfterItResumes` tests the disk's fence only in runs in which the node sends a command before it learns of its eviction.
- The random history of the simulator maps no file, so [lost holes](mapped-holes.md#what-remains) have only directed simulations. No test has a [link with a long queue](congestion.md#left-to-do) and no loss.
- The known issues with "None" as their scenario have no expected failure, nor have most narrow races on this page. `extension_fails_page_read` and `stall_across_disk_pause_and_kill` usually miss their bugs, and count as skipped.
- A backup from `snapshot diff` was compared with 200,000 files, not 4 million. No test has a diff of over 262,144 records, the repair of a full volume with snapshots,
  or an entry `.snapshots` from format 1.
- The model check of snapshots has run about 2,000 of its 10,000 seeds, and the checker did not finish two of them in 120 s. It compares times and permissions only between
  reads, and no extended attributes.
- Beside builds that saturated the CPUs, `parent_chown_breaks_getcwd` saw an old path, and `ring_read_into_unwatched_pages` got `EIO` from `msync`, in one of three runs. Neither was traced, or [repeated](ci-stability.md).
- No test has the lock value of a bucket with an uncommitted epoch, which a deferred commit can probably still produce.
- These scenarios [pass without their mechanism](restored-tests.md): `inflated_size_stays_hidden`, `restart_kills_limited_appender`, `mapping_zeroes_append_old_protocol` and `mixed_release_sqlite_loss`.
- The simulator ends the quarantine of a converted volume once only its reserve is left, so it cannot notice a needless refusal of a join. The chaos verdict counts demotions of healthy nodes, but accepts them.
- `MixedVersionTest` checks only through a remount that the encrypted frames have protocol 1.3 after `finalize`.
- No test reaches the wait for the thread of a killed worker, or that of the first `open` for a `stat`.
- `cached_size_test` exempts a refetch from its zeroing invariant until the daemon knows that a truncation has returned. That case is an expected failure.
- `refused_ring_write_truncates` reaches the endless `EINTR` at the end of an earlier write in only 1% of its runs.
- The golden bytes of the handover section `fuse.watched_pages` have no watched page.
- No test reaches a congested slot table, a deferred adoption, or the refusal of files that have been open since release 1.1 ([upgrade path](upgrade-path-1.3.md)).
- No test covers the growth of the prefetch window, or the lease and version checks of
  forwarded reads. Streams have not run on a block device, and their test depends on the speed of the machine: it times out under ThreadSanitizer.
- Two reproducers [cannot pass as written](verification-1.2.md#two-reproducers-that-cannot-pass-as-written).
  Only [a part of the tests](sanitizers-1.3.md) has run under sanitizers, before the last fixes of 1.3. ThreadSanitizer does not support private descriptor tables.
- No test shows that a mount survives a remote rename on a kernel without `CONFIG_STACKTRACE`.
- Only chaos runs test four fixes: the wait for a starved worker that refreshes permissions, the two bounds of a stop, and the omitted scan after an abort.
- The chaos verdict counts a pause of the whole disk toward a stall, and allows a fenced node's failed call only 1 s after its rejoin. Either can
  fail a correct run. It accepts the first sync's `EIO` after an outage without proof of a loss.
- Three fixes have no test: a starved caller keeps its dentry after 20 s, it fails a live upgrade after 60 s, and new permissions
  reach the kernel during the drain for an upgrade.
- Exact directory times weakened three tests. `DirectoryContentionTest.NoSplit*` first take the times from the node that
  they pause, so they no longer bound the stall after the loss of a node that has read the directory's attributes.
  `LockCachingTest.LookupOfABusySharedDirectoryRevokesOnlyItsTimes` allows 4 messages after a persistent change, instead of 0.
- Much of the [audit of the handover](handover-audit.md) was only read, and that of `SlotAdopter` has no test.
- Three fixes for a [foreign `/proc`](bugs/foreign_proc_hang.md) have no test. The fallbacks for older kernels in the [eviction of names](bugs/file_mount_detached.md) and in the
  [device check of an upgrade](bugs/upgrade_wrong_device.md) have not run on one.
- Some [exemptions of the checkers](checker-exemptions.md) remain. One can pass a false `SIGBUS`, and the race of `stat` has no expected failure.
- The drain of `DroppedPageMonitor` has no test.
- `bench history` forks three children per mount from its large process, which is not measured with 1,000 mounts. It checks
  no atomic instruction, change time or scratch file's directory time, and no load on a node whose daemon is stopped.
- The simulator does not invert `ScratchPredictor` or the read-modify-write detection, and its history has no times or
  permissions, so it cannot notice a missing `invalidate_attributes()`. Its cache hits are few: about 9 per seed.
- `malloc_calls` omits the worker threads, and includes the requests of the sampler ([counters](release-compatibility.md#counters)).
