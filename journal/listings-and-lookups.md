# Listings and lookups

## Problem

Each file of a tree walk, each traversal of a link and each probe of a search path took a FUSE request. A directory counted as stable only
10 to 60 s after its node had obtained the lock, so no cold walk cached a name.

## Result

Five nodes with the default latencies on 32 idle cores, Linux 6.18, `PROFILE=none`. Node 0 wrote the files, and each job ran on a node that had not seen them.
Times are the medians and ranges of three alternating runs, of 1.2.1 and `5d1c23e`. Warm starts ran as an ordinary user, 1.5 s after the previous one.

| Job | ext4, ms | 1.2.1, ms | After, ms | Requests, before and after | Target |
|---|---:|---|---|---|---|
| Cold `ls -l`, 2,000 files | 27 | 854 (821-1,189) | 261 (233-270) | 6,014; 2,387 | 1.5 times: met |
| Cold `du`, 8,900 entries in 660 directories | 38 | 1,508 (1,476-1,826) | 828 (753-842) | 12,868; 4,854 | 3 times: **missed** |
| Cold `rsync -n`, the same tree | 145 | 1,239 (997-1,364) | 803 (690-827) | 12,491; 4,406 | Twice: **missed** |
| Warm Python, 272 opens through a link | 180 | 712 (656-821) | 450 (405-500) | 4,880; 2,005 | Half the excess: 51% |
| Warm Blender, 60 library directories | 580 | 2,372 (2,288-2,503) | 480 (460-672) | 22,026; 182 | Met |
| Cold Blender | | 3,072 (2,972-3,549) | 3,353 (3,268-3,753) | 22,212; 21,420 | |

A walk now waits mainly for its directories. Each took three LOOKUPs, since a subdirectory that is only listed got no timeout. After these runs,
that rule was limited to parents that changed in the last second. With that and the [ranges of directories](cold-start.md) (`5929a3e`), both jobs take 3,500 requests.
In three more alternating runs, `du` took 601 ms (445-618) against 1,787 (1,407-1,844), which is 2.97 times as fast. `rsync -n` took 565 ms (538-653) against 1,515 (1,103-1,612), which meets its target.

## READDIRPLUS

| Question | Choice |
|---|---|
| `FUSE_READDIRPLUS_AUTO` | Only before Linux 6.16, where a reply has one page. `du` reads all names before the first `stat`, so it would get one reply's files. Without that flag, a listing of the main job takes 6 requests instead of about 2 |
| Which listings get inodes | Those of a walk in which `WalkDetector` has seen lookups. The first reply of a walk therefore has none, and `du` of a single directory gains nothing. Loading them always would take locks for every `ls` |
| Which files | New ones, and those whose attributes the kernel has already stored. A listing thus never changes a size or a permission, and needs none of the guards of a LOOKUP |
| Lookup counts | Raised in the step that sends the reply, so that no retry has to undo them |

A sleep does not prove that a thread has processed a listing: it can fault on its buffer, or wait for another thread's lookup of a listed name. But it holds the
kernel's lock on the directory throughout. So `ReplyTracker` expires one of the names, which takes that lock.

The revocation of attributes cannot wait for such a thread, because the lookup can be waiting for the lock that is being revoked. It blocks the directory instead. A caller
that has passed the directory before the block can still get the old attributes for an instant, which is the [limit](late-callers.md#what-the-kernel-forces) of any thread that sleeps within a reply.

## Absent names

A program with a long search path looks up each absent name once, so a timeout of 1 s saves nothing. A path walk checks the permissions of a directory before it
uses a name there, and those attributes end with the lease. The name can therefore outlast the lease, if whoever renews the attributes can first expire it.

| Event | Rule |
|---|---|
| A remote change, an eviction, a create with an unknown outcome | The directory is blocked until its names have expired |
| A live upgrade | All such names expire first, so no handover format changes |
| A crash of the daemon | The names are in the recovery record, and the new daemon revokes them |

The timeout is only 10 s, because it bounds the stall if the holder of the directory's lock is not recognized and waits for the block. A start after a longer pause costs as much as before.

## ACLs

On a volume with ACLs, an ordinary user's `ls -l` sent six requests per file: LOOKUP, two GETXATTRs that `ls` asks for, and a GETXATTR of the root directory for each of its three paths.
The last kind also doubles the requests of Blender. The kernel creates the root inode before INIT, with `ACL_DONT_CACHE`. `__forget_cached_acl` used to erase that mark,
but a recent patch keeps it, and Linux 7.3 behaves so.

**That is not fixed**, and `ls -l` still sends five requests per file there. Mounting a child of a hidden root would fix it, but changes the root in `mountinfo`, on which `mount -a`
and our own commands depend; it was not built. The [manual](../docs/semantics.md#extended-attributes-and-acls) has two remedies, which follow from the source and were not run.

LOOKUP replies now carry an attribute timeout with ACLs too. Every loss of the inode lock invalidates the attributes, which also drops the cached ACL.

## A name that another node keeps replacing

Nothing was changed. One reader opened a name that up to four threads on one or two other nodes replaced by a file, a link or a directory. In 12 combinations of 3 s
on a saturated machine, it made 35 to 425 calls/s beside 36 to 252 replacements/s, without an error. Its longest call took 267 ms.
