# File handles and gateways

A FUSE file handle is the node identifier and the generation. Identifiers were indexes into the inode table, so a handle
went stale with the kernel's inode: 2,048 of 3,000 in a live upgrade. With `FUSE_EXPORT_SUPPORT` the kernel looks up `.`
under an identifier that it lacks, without the generation, and requires the same identifier back (`fuse_get_dentry`).

## Identifiers

| Option | Result |
|---|---|
| The inode number | After a rejoin the kernel can have a freed file open and look up its successor. FORGET, RELEASE and write-backs of the two would be indistinguishable |
| The number and the whole generation | 69 bits |
| The number and 26 bits of the generation | Chosen. In that case, 1 lookup in 2^26 gets `ESTALE` until the freed file is closed |
| Key all state by it | The supervisor's bitmap, the recovery memory and the handover format of 1.1.1 are arrays by index |
| Translate in requests and notifications | Chosen. One hash lookup per request, and an array in the shared memory for the supervisor and the worker threads |

## An option, not the default

Release 1.1.1 can serve neither the flag nor such identifiers, and both are fixed until the unmount. As a default, every
node that had been mounted with 1.2 could go back only by ending its jobs, for a feature that only gateways use.

The option also makes creates, removals and attribute changes wait for their commit. An NFS server must not lose what it
has acknowledged, and FUSE has no `commit_metadata`. Such replies are not cached, so scratch files are slower there.

## Pitfalls

- The reply for `..` must give the root generation 0, or the kernel marks the root bad.
- After a crash of the daemon, an inode whose count stayed too high kept its identifier for ever. That would block its
  own file, so an exported table erases it.
- Nothing invalidates a file without a name, and nothing needs to: the kernel does not cache a disconnected dentry.
- The kernel connects a directory by reading its parent, and gives `ESTALE` if another node renames it meanwhile: 58 of 46,000
  opens in a stress test. The daemon now looks its path up first, under the name lock: 0 of 57,000. The race remains if that
  lookup gives way to a local directory rename, or takes over 1 s.
- That missed two cases, which failed the test once. An inode can outlive its dentry, as with an `inotify` watch or a concurrent notification, and its handle
  then sends only a LOOKUP of `..`: 13 of 379 opens failed with a watch. By the source, the daemon also skipped its lookup while the FORGET of the last
  dentry was queued. Both `.` and `..` now count as proof that the dentry has no name: 0 of about 12,000.
- `fuse_setlk` refuses the asynchronous locks of NFS 3.

## Results

Every `open_by_handle` command of xfstests generic/426, 467, 477, 756 and 777 passes, run by hand with a remount in place
of `drop_caches`. With the option forced on, 141 of 144 tests of `fuse_test` pass; the other three count the requests
and commits that it adds. Samba 4.17 took 300 files of 1 MiB in one session across a live upgrade, and granted no oplock.
[Enterprise Linux](enterprise-linux.md#the-guests) has the runs of the NFS server.
