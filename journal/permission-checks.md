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
kernel's decision stood, until [1.2.1](bugs/former_owner_outside_pid_namespace.md).

A CREATE that finds another kind of file answers `ESTALE`, and keeps that file for the LOOKUP of the kernel's retry, so that
no second CREATE follows.

## Results

The same races gave 0 replaced files, 0 opens and 0 `ESTALE`. A scratch file and a read-only open gain no
request, message or disk command.

## Refusals

`access` and a refusal never reach the daemon. `fuse_permission` sends at most one GETATTR and then uses the stored
mode. Any invalidation, STORE or write between the creation of that request and the processing of its reply makes the
kernel discard it, also one that the daemon sends before it has read the request. Another node's truncation causes both.

| Option | Verdict |
|---|---|
| Pause writes for 250 ms after a reply with new permissions | Was built, and is deleted. It needs a LOOKUP before the GETATTR |
| Pause size updates in the same way | Tried: 1 refusal in 12,000 `chmod` calls instead of 5, with stalls of 250 ms |
| Answer `ESTALE` | Not built. The walk is repeated once, and `fstat` would fail |
| A SETATTR from a worker, whose reply is never discarded | Added beside the next, after two discarded replies, as a `utimensat` that the daemon ignores. Alone it would deadlock: the checking caller may hold the inode's lock |
| Hold the GETATTR while a worker repeats `stat` until `AT_STATX_DONT_SYNC` shows the new permissions | Chosen. Once they are stored, a discarded reply is harmless |

`bench history --interval 500us` on 3 nodes, one run of 20 s each: 7 refusals before, 0 after. Each change of the
permissions costs a node that knows the inode and uses it again one worker job and normally one GETATTR. Nothing else gains a request.
The kernel stores nothing during a local `truncate` or `fallocate`, so the check waits for it. The first version gave up after 500 attempts,
held the replies to writes, and omitted size updates meanwhile. The SETATTR replaces all three.

The held GETATTR must own no lock guard, or the worker's GETATTR queues behind a writer that waits for it. That deadlocked
some chaos runs: `then()` kept the finished operation, and the guard in its frame, until the continuation had ended.
It now destroys the operation first (`ContinuationTest.FinishedTaskEndsBeforeTheNextOneStarts`).

## Owners

`inode_owner_or_capable` sends no GETATTR, so the daemon checks the owner again for `chmod`, `chown`, `utimes`, `link`, ACLs and the
attributes of sticky directories. It never sees the refusal of a *new* owner. For a directory, losing the inode lock now
expires the name, whose LOOKUP brings the owner. Descriptors, and the cached names of files, would need a message to every node with a reference.
