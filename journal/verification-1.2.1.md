# Recorded histories and suspected bugs of 1.2.1

Independent testers, all models, ran these on `bc3c007`, before the last fixes of 1.2.1, with Linux 7.3 on a busy machine.
"Not reproduced" describes these runs, and is no proof.

## Recorded histories

A tester recorded the calls of clients under faults, and judged them with its own checker.

| Cluster | Seed | Calls | Short reads | Stale reads | `ESTALE` | `SIGBUS` |
|---|---|---|---|---|---|---|
| Protocol 1.2 | 81801 | 361,202 | 551 | 1 | 2 | 0 |
| Protocol 1.1 | 81802 | 338,796 | 15,954 | 2,797 | 2 | 8 |
| Mixed releases | 81803 | 334,223 | 16,987 | 1,795 | 3 | 1 |
| Upgrades | 81804 | 454,121 | 6,343 | 1,131 | 2 | 2 |

Under protocol 1.2, all were on nodes with a fault. The mixed run also had 4 lost appends, 3 lost increments in a mapping, 2 wrong listings and
1 `ENOENT`, which resemble the bugs of 1.1.1 and were not traced. The runs precede the fixes of sizes [under protocol 1.1](bugs/old_protocol_short_copy.md)
and [on fenced nodes](bugs/fenced_writer_short_copy.md).

## Reproduced, with a script

| Lead | Result | Scenario |
|---|---|---|
| A caller counts as finished at a live upgrade | Mapped header, remote truncate and append, upgrades: fsynced records became zeros, 15 to 22 times in 60 upgrades. That this clause is the cause is inferred | `upgrade_zeroes_remote_appends` |
| Chaos 4108: "cannot open inode N through the mount" | SIGTERM stops under that load log it, take up to 17 s, and zero records. So does a lazy unmount zero records. No stall of 30 s seen | `stop_zeroes_remote_appends`, `lazy_unmount_zeroes_remote_appends` |
| Excess size after a shrink | With upgrades and a local truncation, `sendfile` gave 57,344 bytes for 1,001 | `upgrade_leaves_old_size` |
| A descriptor of 1.1.1 sends no FLUSH | Upgrade, evict, close, write: no error, and the new holder's data is overwritten | `old_descriptor_escapes_barrier` |
| A return to 1.1.1 drops optional sections | Lost store, `sync FILE`, 1.1.1 and back: `close` succeeds | `downgrade_hides_lost_stores` |
| A leaving member stays the adopter | Kill during a long unmount: a healthy node stalled for 59 s | `leaving_adopter_stalls_scratch` |
| Unmount after the removal of many TiB | 21 TiB: 30 s. 60 TiB: no exit within 60 s; fsck clean afterward | The same |
| Execute bits removed, then a rejoin | Remote open for writing succeeds, after a crash and after an eviction | `rejoin_after_chmod_loses_etxtbsy` |
| Descriptor counts in a handover | Both cases end ETXTBSY | `downgrade_cancels_etxtbsy`, `old_descriptor_crash_cancels_etxtbsy` |
| Synchronous logging | Full log pipe: evicted after 5 s. Syslog not run | `blocked_log_evicts_node` |
| `freeze && snapshot; thaw` | Exits with 0 without a snapshot, and thaws the other job | `refused_freeze_thaws_other_backup` |
| Damaged backup superblock | fsck says clean | `fsck_ignores_backup_superblock` |
| `st_blocks` of an unlinked file | 2 MiB for 1 MiB | `scratch_blocks_counted_twice` |

## Seen, not filed

| Lead | Result |
|---|---|
| Relative ROLLFS_DISK_KEY_FILE | `mkfs` works; `mount` gives "cannot read key file" (1 run) |
| Repeated `upgrade rollback` | Exits with 1 each time; targets 1.0 beside a 1.1.1 member |
| `status` during a leave | No answer 2 s into a 30 s leave (1 run) |
| Freeze with 200 MiB of held writes | A read of an unrelated file waited 19.4 s, until the memory limit yielded (1 run) |
| `node evict` of the coordinator beside an isolated peer | 2 nodes: the evicted node gives EIO after 30 s. 4 nodes: healthy nodes stalled 3.4 s (1 run each) |
| Return to 1.2.0 right after a lease lapse | 2,936 of 3,000 open files kept the inflated size for `AT_STATX_DONT_SYNC`. Copies, appends and `lseek` were right (1 run) |
| Repair of an intact copy with open orphans | Prints "orphan remains after a clean shutdown" as problems; deliberate |

## Not reproduced

| Lead | Result |
|---|---|
| Records vanish in a growing mapped file; SIGBUS; short `sendfile` | One load: 0 of 25, and 0 of 15 beside upgrades. Another: 0 of 22 beside upgrades |
| Old sizes at rest | 0 of 30, 0 of 22 beside upgrades, 0 of 23 beside freezes |
| `lseek(SEEK_END)` gives old sizes | Sequential model on 3 nodes under both protocols, with upgrades: no mismatch |
| A failed truncation leaves old sizes and pages | 267 truncations of 700 extents at an error rate of 0.7, and outages of 2 and 12 s: sizes right. No truncation failed, so the path was not reached |
| A read error in `groups_.release` leaks space | 4 removals of 968 MiB at a rate of 0.6: the same capacity afterward. Retries may have hidden the errors |
| Lowering `cache_size` with 64,000 directories | No lapse (at least 2.2 s of lease), and no new memory peak (1 run) |
| Sticky bit of inherited directories | Former owner's unlink after a remote chown: refused (1 after an upgrade from 1.1.1, 2 after later ones) |
| A queued internal SETATTR counts as ordinary | 34 upgrades under truncations, appends and `sendfile`: atime unchanged |
| JSON parse error beside an upgrade | About 2,270 commands beside 483 upgrades: none. 25 of 305 `grow` calls, and elsewhere one `rollback`, gave "is joining or leaving" |
| Upgrade refused under load; a crash at the commit ends the mount | No refusal for load. 161 faults during commands, about half of them upgrades: every mount recovered. The timing was random, not aimed at the commit |
| `statfs` omits mapped holes | 162 MiB shown, and 160 MiB allocated in steps of 4 |
| FIFO and O_PATH shown as deleted | Not after an upgrade, nor after `cache_size=1M` with 3,000 files (1 run) |

## Not tried

- The machine had no SCSI or NVMe target, kernel NFS server or older kernel, and permitted no mount without root. Loop devices cannot fence, so
  no live volume ran on a block device. `fsck`, `usage` and `-o snapshot` work on them.
- A pause of the whole machine, firewalls, forged peer traffic, and `SIGBUS` to unrelated processes.
- Two sizes with one version, quarantined ranges, `mapped_files_` after a rejoin, overlayfs, NFS handles, the backoff of rejoins, and a remount on a fixed port.
