# Following the manual as a new user

## Method

A model that had not written the product followed the README and the runbooks on commit `749c5dc`, on a
shared and heavily loaded Debian 12 machine that already had the build packages. It built a fresh clone, and
installed the package with `apt` in private mount and PID namespaces. The disk was the stand-in on loopback,
or a loop device.

## What worked

| Step | Result |
|---|---|
| `make package`, 8 jobs | 103 s, and the tree stays clean |
| `make demo` on 4 cores | Passed in 42 s with 8 nodes. Its p99 of 33.8 ms missed the 25 ms criterion; the machine's load average was over 100 |
| `make test-package` | Passed |
| The package runs `bench farm` on 3 nodes at 300 files/s for 20 s. Meanwhile all go from 1.0.1 to 1.1.0 live, the cluster is finalized and rolled back, and one node returns to 1.0.1 and is upgraded again | No failed call and no wrong data. The pauses were 24 to 45 ms |
| `upgrade node` with a missing file, a directory, another program, 0.1.0, and 1.0.1 after the finalize | The documented message, and the mount keeps serving |
| `cluster` actions and faults, `status --json` | As documented, also with trailing slashes, relative paths, symbolic links and spaces |
| A mountpoint and a file name with quotes, a backslash, a newline or Latin-1 bytes | Valid JSON from every listing, and valid UTF-8 metrics |
| Runbook: stopped daemon, dead daemon, busy mount, forced unmount, array down, one node's disk path down, `EIO` after 30 s, `EIO` after an eviction, `ESTALE`, a blocked `flock`, an internal lock of a suspect node, full volume, orphans, growth, outage of everything | As documented |
| Evictions `process_dead`, `silent`, `disk_lost` and `link_failed`, and `node evict` | As documented |
| A damaged bucket | `EIO` for that directory alone. The repair moves its two files to `/lost+found` |
| A volume copied to a loop device | `fsck` reads it. `mount` and the repair refuse it, and `mkfs` and `disk check` an empty one, as unable to fence |

## Findings

| Finding | Consequence | Fix |
|---|---|---|
| `rollfs mount` named the node after the mountpoint as typed. `d`, `./d` and `d/` made three registrations | A stale one of an older release blocks `upgrade finalize` | The name has the resolved path |
| `node forget` and `node evict` could not name a node whose name is not UTF-8, since the request is JSON | Its registration could block `upgrade finalize` for good | Names are compared as JSON carries them |
| `umount /mnt/farm` did not wait for the daemon unless the mount had `_netdev`. For an absolute path without an entry in `/run/mount/utab`, libmount 2.38 identifies the filesystem by `statfs` and does not run the helper. The package test used relative paths and `_netdev` | A script or a shutdown could stop the disk under a node that was leaving | `mount.rollfs` writes the entry. A direct `rollfs mount` still has none, which the manual says |
| Mounting over a dead mount with a trailing slash said `Transport endpoint is not connected` | Not the message of the runbook | The mount resolves its path as the control socket does |
| After installing the package, `locks` and `grow` said only `unknown control command` | No hint that the daemon is still the old release | The client adds one |
| `status` on a subdirectory said only that no daemon serves it | Looks like a crash | The message names both causes |
| `cache_size=1g` was refused | `mount -t tmpfs` and `truncate` take it | Accepted |
| The README's example for several machines used a key file that nothing created. The index listed one page twice and lacked three. The runbook lacked growth and the SAN requirements. One page still said that block devices are unsupported | | Rewritten |

The new check of `umount` fails with the previous helper.

## Left as it is

- `200TB`, `0.5ms` and `1m` are refused, with the accepted forms. The first is ambiguous.
- `strictatime`, `lazytime`, `dirsync`, `nosymfollow`, `acl` and `discard` are refused by name. Ignoring them
  would promise something that the mount does not do.
- `fsck -t rollfs tcp://...` succeeds without a check, because fsck(8) does not take the URL for a device.
  The manual page says so. A device path works.
- `upgrade finalize` succeeds with `protocol 1.0 is already active` if no daemon was upgraded. The runbook
  lists it.

## Not rehearsed

Everything that needs systemd, a journal, Prometheus or a device with reservations; see
[operator-tools.md](operator-tools.md) and [block-device.md](block-device.md). Also the installation of missing
build packages, the evictions `key_removed` and `replaced`, a log that cannot be replayed, an unreachable
coordinator at a mount, and an interrupted repair.
