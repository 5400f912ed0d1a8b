# Pushing owners to other kernels

## Problem

The kernel refreshes the access bits and the ACL before it uses them. It does not refresh the owner (`inode_owner_or_capable`), the group (`setattr_prepare`),
the set-ID bits (`may_linkat`) or the sticky bit (`xattr_permission`), and its refusals never reach the daemon. After a remote `chown`, the new owner got `EPERM`
on a directory or an `O_PATH` descriptor, and `fchmod` dropped the set-group-ID bit.

## Options

| Question | Option | Verdict |
|---|---|---|
| What is sent | Every change of the mode or the ACL | Not built. The [held GETATTR](permission-checks.md#refusals) must stay for protocol 1.2 and for rejoins, and is enough for those. A plain `chmod` stays as cheap as before |
| | The owner, the group and the three special bits | Chosen |
| To whom | All members | Only for the root, and while a master lacks reports. Any dead node would stall every `chown` |
| | The holders of the open lock, which its master lists | Chosen. A file that no other node has seen costs nothing |
| The source of the receiver's reply | A read under the lock | Failed in [1.2.1](bugs/parent_chown_breaks_getcwd.md): it waited for a rename that waited for the sender's kernel lock |
| | The message, ordered by inode versions | Not built. Reads from lock values and forwarded reads return no version, so a late message could restore an older mode |
| | The message, while the sender keeps the inode lock in PR | Chosen. No later change can exist yet. The version only identifies a repeated message |

A truncation or a write on the receiver can hold the kernel's lock and wait for the sender's. The receiver then queues a SETATTR on that lock, and answers
without waiting for it.

## Uninspectable callers

The daemon cannot repeat the check of a caller whose credentials it does not see. Once a SETATTR of the worker has passed the kernel's lock, every later holder
was checked against the new owner and ACL, so the kernel's decision counts. Only a daemon in a PID namespace, or an exported mount, takes that step: it raises an
`inotify` event, and a waiting writer of a directory's lock delays lookups.

## Two races

| Symptom | Cause | Fix |
|---|---|---|
| Under load, `access` beside `fallocate` used an old mode | The kernel stores a SETATTR reply whenever its thread runs. The worker's reply for one change was stored after the next mode had been verified | A verification first waits for the callers of earlier SETATTR replies |
| A member of a directory's former group got access | A thread received an ACL, and applied it to the group that was stored when it next ran | The lock is released only when the callers of ACL replies have run |

Both waits need the thread in `/proc`.

## Changes that were not sent

| Case | Fix | Rejected |
|---|---|---|
| The sender fails after its commit | Each node compares its inodes after every recovery. Those with a cached lock cost no message | A notice before the commit names the inodes, but costs each `chown` a round trip, and leaves the same window after the replay |
| A live upgrade interrupts that comparison | One flag in the handover restarts it | A comparison after every upgrade takes a worker job per inode |
| A write clears a set-ID bit | A change of the attributes precedes it. For `fallocate` and copies, the kernel's empty SETATTR makes it | A publication in each of the three write paths, which release the lock before their commit |

The removal of an ACL was reported to keep the set-group-ID bit of an owner outside the group. It does on ext4 too, although tmpfs clears it.

## Cost and mistakes

`chown -R` of 1,000 files that two other nodes had listed took 3.1 to 3.3 s, against 2.0 s on 1.2.1. Files that no other node had seen took 1.0 s on both.
These are single runs on a busy machine.

- The repeated check of a touch trusted the kernel's check of the owner, which write access also passes. A new test found that.
- Expecting the root's permissions made its first reply count as a change, which cost two GETATTR requests per scratch file for a second.
