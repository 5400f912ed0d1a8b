# Permission checks that the kernel gets wrong

## Problem

With `default_permissions` the kernel decides, from the attributes and the names that it has. In races
of 10 s between two nodes, 29 files were replaced despite the sticky bit, and 13 opens succeeded after
`chmod 600` had returned. `open` with `O_CREAT` could also fail with `ESTALE`.

| Cause, in `fs/fuse` | Fix |
|---|---|
| `fuse_change_attributes` discards a reply during a local `truncate` or `fallocate`, or after a write | OPEN and `truncate` are checked again, against the current permissions |
| `fuse_do_setattr` checks the owner without a refresh | The daemon checks it too |
| The sticky bit is checked against the result of the lookup | The filesystem checks the owner under its locks |
| No check follows a CREATE that finds a file, and the kernel retries `ESTALE` only once | The daemon checks a regular file itself |

## Options

| Option | Verdict |
|---|---|
| Answer `ESTALE` when the name has another inode than the kernel saw | Not built. The second race in one call would reach the program |
| Drop `default_permissions` | Not built. No name below a directory that is not world-searchable could be cached |
| Check in the daemon, with groups and capabilities from `/proc/TID/status` | Chosen |

An open is checked only if the permissions of the inode have changed since the kernel created it, or if a
previous daemon described it. `/proc` is read only if the answer depends on groups or capabilities. If
the thread is not visible, or the kernel acts with other credentials than its own (overlayfs, nfsd), the
kernel's decision stands.

## Results

The same races gave 0 replaced files, 0 opens and 0 `ESTALE`. A scratch file and a read-only open gain no
request, message or disk command.

`access` and a refusal never reach the daemon. They can still use the previous permissions while a local
`truncate` or `fallocate` of the file runs.
