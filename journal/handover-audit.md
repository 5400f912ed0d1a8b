# Audit of the state in a live upgrade

A handover must carry or rebuild each piece of state, or be refused. A model compared the members of `KernelSession` and of the
filesystem with their `save_state` and `restore_state`. Only the rows with a link were run; the others were read.

| State | Result |
|---|---|
| Protocol, inode table, waiting requests, invalidations, file locks, references, orphans | Carried in both formats |
| Writable pages, unwritten data, pending names, forwarded writes | Drained, or the handover is refused |
| Watches, sizes, followed directories, nameless inodes | Rebuilt |
| Modes of open files | Was lost: [fixed](bugs/upgrade_loses_etxtbsy.md) |
| Descriptors of 1.1.1 | Were subtracted without being counted: [fixed](bugs/old_descriptor_cancels_etxtbsy.md) |
| Close barrier | Was missing during the pause: [fixed](bugs/upgrade_reports_closed_flock.md) |
| Lost locks, unreported losses | Were dropped by a return to a release: [refused](bugs/downgrade_drops_pending_errors.md) |
| Failed appends | The same; now refused |
| `GracePeriod` | Was ended: [fixed](bugs/adopter_restart_frees_open_orphan.md) |
| Excess orphans of `SlotAdopter` | Were forgotten, so each upgrade admitted 256 more; now carried in format 2 |
| `SizeInflater` | Was dropped: now [carried](bugs/old_protocol_short_copy.md), and an older successor gets the real sizes |
| Replies that lower a size | Were abandoned: [drained](bugs/upgrade_zeroes_remote_appends.md) |
| Running programs | [Carried](bugs/fenced_program_overwritten.md) |
| `DroppedPageMonitor` | A running scan was dropped with its report; now drained. The successor counts all pages as written back and unwatched, and learns the processes from their next page READs |
| `ResolvedNames`, `KernelRetries` | Were dropped: [carried and drained](bugs/upgrade_fails_directory_rename.md) |
| Recovery memory | Was invalid around the commit: [fixed](bugs/crash_at_commit_ends_mount.md) |

## Open, from reading alone

- A descriptor that stays open from 1.2 through 1.1.1 and then 1.2.0 is not counted, but its close lowers the counts for `ETXTBSY`.
- A return to an older release drops the check of running programs. An upgrade from one starts it at the next page READ.
- A return to 1.1.1 is accepted once one descriptor has reported a loss of stores. The others keep the error for `fsync`, but
  format 1 omits `fuse.inodes_with_lost_stores`. It also omits the counts that a crash has made suspect.

# A rejoin, a restart and an upgrade compared

A second audit, by a model, listed the members of `KernelSession` and `Operations` against all three events. *Reset* means that the state starts at a value with which
calls only take longer. The last column names the check in `tests/scenarios/mount_state.py`, which five scenarios run: after each event, and with the change of another node
during an eviction or the absence of the daemon. The rows without one were only read, or have their own scenarios.

| State | Rejoin | Restart | Upgrade | Checks |
|---|---|---|---|---|
| `InodeTable`, `InodeReferences` | Kept; locks taken again | Recovery memory | Carried | `temporary_file`, `removed_directory`, `snapshot_descriptor`, `partial_listing` |
| `RequestQueue`, receipts | Kept | Resent by the kernel | Carried or drained | |
| `KernelMetadataCache`, `NameRevoker`, `NameInvalidator` | All revoked | Absent names recorded | Expiry and queue carried | `cached_names` |
| `DirectoryMover`, `NamePins` | All directories watched again | The same | The same | `working_directory`, `mount_below_directory` |
| `PermissionSynchronizer`, `LinkCountRefresher` | All inodes refreshed | The same | Unfinished refresh carried | `cached_permissions`, `directory_permissions`, `link_count` |
| `DescriptorCounts`, `ProgramGuard` | Kept; uses restored | Recovery memory | Carried | `running_program`, `writer_of_program`, `replaced_program`, `seal_on_close` |
| `SizeUpdater`, `SizeInflater`, `FailedAppends` | Kept | `WriteHistory` recorded, the rest reset | The same, and inflations | `cached_size`, `truncated_mapping`, `append_position` |
| `CallerIntent` | Kept | Reset: an unclear truncation needs the end of the file | The same | |
| `WritablePages`, `PageInvalidator`, `MappedReadWriter` | All pages dropped | The same, from the shared bitmap | Flushed; bitmap carried | `shared_mapping` |
| `PageWatcher`, `DroppedPageMonitor` | Detached | **Lost**: a known issue | Carried, or drained | |
| `FutexWaker` | All files checked | The same | The same | `semaphore_waiter` |
| `StoreErrors`, `LostLockBarrier`, `FileLockHandler` | Losses recorded | Recovery memory | Carried | `lock_waiter`, `directory_durability` |
| `OrphanMonitor`, `CountReconciler` | Kept | Rebuilt; all counts suspect | Rebuilt; suspects carried | `removal_of_cached_file` |
| Scratch journal, quota ledger | Restored. A grant [outlived that](bugs/restored_data_leaves_old_grant.md) | The same | Written first | `quota_of_scratch_file` |
| `ResolvedNames` | Kept | Reset: all names count as shared | Carried | |
| `KernelRetries`, `LinkRetries` | **Lost** | **Lost** | Drained for up to 1 s | |
| Control clients | Refused | Refused | [Were refused](bugs/upgrade_fails_commands.md); now wait | |

A lost retry record gives `ESTALE` if the repeated call loses a second race with another node. 200 upgrades under three jobs that link a name which another node keeps replacing gave 3 of them in 14,775 calls, and none in 13,507 once the drain included those retries.
