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
