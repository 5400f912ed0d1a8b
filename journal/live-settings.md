# Settings without downtime

## Problem

Each option needed a remount, which ends a node's jobs. `writeback` applied to all files or none, and only `mkfs` enabled ACLs.

## Options

The option string already passes to the successor of a live upgrade and of a crash, so `rollfs tune` rewrites it and adds no
state. It omits `soft` and `nowriteback`, which 1.1.1 cannot parse. The description for a crash has two copies, since it can now change.

Our first version only lowered the limit of the cache, and 24 MiB of an unlinked file stayed in a cache of 4 MiB. Such data is now written
first. The limit of the lock values that a master retains follows a new size only at the next rejoin or upgrade.

A rename reads `writeback` once. With two readings, a change between them could leave it neither committed nor tracked for `fsync`.

## Directories

| Option | Verdict |
|---|---|
| An inode flag that new files inherit | Not built: it misses existing subdirectories, stays on a file that is moved out, and 1.1.1 drops unknown flags |
| An extended attribute, resolved at `open` | Not built: each scratch file would pay for it |
| An extended attribute, resolved when a write is about to commit | Chosen |

The search follows the parent pointers of cached inodes, so it is coherent, and precedes only writes that would wait for the disk.
If an inode is missing, that write commits and the inode is loaded in the background.

`dd bs=4k count=10000 conv=fsync` on a local cluster with the default latencies, alternately, on a shared 8-core EPYC machine:

| Directory | Seconds |
|---|---|
| Plain | 11.6, 11.9, 15.3 |
| `writeback` | 1.97, 1.99, 1.88 |

## ACLs

`FUSE_POSIX_ACL` is fixed at INIT, and a mount without it would grant the group the permissions of the mask.

| Option | Verdict |
|---|---|
| Always negotiate the flag | Not built: every volume would pay the requests for ACLs, and mounts from 1.1.1 would still lack it |
| Set the flag offline | Not built: it stops the whole farm |
| Two stages, with a remount of one node at a time | Chosen |

The first stage is an incompatible feature, because 1.1.1 derives the layout of SETXATTR from the superblock and would misread it
on such a mount. The second clears that bit, so 1.1.1 can use the volume again.
