# Audit of the manual for 1.2.1

A review of the manual of 1.2.0 listed 55 statements that were weaker than the requirements (W), and 22 contradictions (C). A model compared
each with the manual and the journal of 1.2.1, by reading only. A *known issue* is an open bug in [the README](../docs/known-issues.md). A *limit* is
unchanged behavior that the manual states.

## Weaker statements

| Item | Subject | State |
|---|---|---|
| W-1 | The promises exempt the known faults | Removed. The packages install the list |
| W-2 | They need protocol 1.2 | Removed. Copies, `RWF_APPEND` and `fallocate` are fixed; the rest are known issues |
| W-3 | Clocks and reservations | Assumptions. The pause of a machine is a known issue |
| W-4, W-5 | No hardware array; gateways | Limits |
| W-6 | Reads into mappings | Fixed for watched pages; otherwise a known issue |
| W-7 | Untraced `RWF_APPEND` and `RWF_NOAPPEND` | The first gives `EINTR` instead of overwriting. Both are known issues |
| W-8, W-9 | Damaged log entries, stale bitmaps, repairs | One damaged copy is fixed, and the rest are known issues. No data checksums: a limit |
| W-10 | A crash undoes a create, `unlink` or `chmod` | Fixed. The unknown outcome after `EIO` is a limit |
| W-11 | `syncfs` | Fixed with the default options; a known issue with `writeback` |
| W-12 | A freeze holds no stores or reclaims | Limit |
| W-13, W-15, W-16, W-25 | Stale pages, attributes and permissions | Known issues |
| W-14 | Short copies on a fenced node | Fixed; a known issue with an appender or a stopped daemon |
| W-17 | Atomic only up to 1 MiB | Limit, now also in the README |
| W-18 | Appends and shrinks | The offset of `RWF_APPEND` is fixed, and the position is a known issue. The early return of a shrink is a limit |
| W-19, W-20, W-21 | `writeback`, unreturned forwarded writes, lag of scratch times and `statfs` | Limits |
| W-22, W-23 | Detached mounts, `ESTALE`, `EAGAIN` | Narrowed; known issues |
| W-24 | Shared mappings | Beside 1.1.1, a known issue. Old kernels and holes on a full volume are limits |
| W-26 | Orphans of a fenced node | Kept for 25 s, with known issues. A longer absence and `O_TMPFILE` are limits |
| W-27 | The 60 s need a member and an intact file | Limit |
| W-28 | The number of orphans | Bounded by the inodes. `ENOSPC` under protocol 1.1 is a known issue |
| W-29, W-31, W-32 | Two versions in a drain, returns to 1.1.1, the pause of an upgrade | Limits. 1.2.0 is tested too; the pause is not measured |
| W-30 | `fallocate` forbids a rollback | Fixed. Many open orphans still do |
| W-33 | Offline repair; ACLs need a remount | Limits. The damaged log is a known issue |
| W-34, W-35 | Overload and slow nodes | Known issues |
| W-36 | Further failures | A known issue instead of an exemption. The README says "a failed node" again |
| W-37, W-38, W-41 | Stalls of the failed node, in a disk outage, and after several losses | Limits |
| W-39, W-40 | LIO's deadlock; `close` on a stopped daemon | Known issues. The wait for a kernel lock is a limit |
| W-42 | Crashes of the daemon | A low `ulimit` now refuses the mount. The 30 crashes are a limit, and the rest known issues |
| W-43 | Peer traffic | Authenticated, with a known issue beside older nodes. The rest are limits |
| W-44, W-47, W-48 | Trust, `rsync -A` without ACLs, xfstests and tools | Limits |
| W-45 | Untraced callers | Signals are a known issue; credentials are an [open fault](open-faults.md#names-and-permissions) |
| W-46 | Local locks, futexes and `inotify` | Most futexes are fixed. The others and directory locks are known issues; `inotify` and fairness are limits |
| W-49 to W-55 | What the checkers accept | [Reviewed separately](checker-exemptions.md) |

## Contradictions

| Item | Subject | Resolution |
|---|---|---|
| C-1 | Two overlapping failures | P5 now covers them. A longer stall is a known issue |
| C-2 to C-5 | Unconditional fixes in the changelog of 1.2.0 | It now calls them incomplete. Each remaining case is a known issue |
| C-6 | `writeback` directories | P1, P2 and the README name them |
| C-7 | Other changes of the version | P4 names both, which happen only without members |
| C-8 | Undetected damage to a log | P1 stays; a known issue |
| C-9 | `EIO` behind a damaged log | P5 names it; a known issue |
| C-10, C-11, C-15 | Recovery within 30 s, no error in a disk outage or with `hard` | The promises stay; the exceptions are known issues |
| C-12 | Eviction timeouts in an upgrade | The promise stays; format 1 lacks them, a known issue |
| C-13, C-21 | Calls on a full volume | Mostly fixed. The promise stays; the rest is a known issue |
| C-14 | `freeze` holds all changes | Corrected: it holds calls |
| C-16 | The number of members | Corrected |
| C-17 | `umount` waits | Both pages give the exceptions and the timeout |
| C-18 | Fault or limit of the kernel | Known issues. The table of limits exempts nothing |
| C-19, C-20 | Copies and cloned hosts | Fixed, except for one known issue each |
| C-22 | The stale size on Linux 6.1 | Listed |
