# Callers that run late

## Problem

The thread that made a call processes the reply itself, and only then starts its timeouts. Release 1.1.1
assumed that this takes under 250 ms, and revoked the lookups of a stable directory by sleeping for 1.35 s.
A process at nice 19 or `SCHED_IDLE` beside ten busy ones waits for seconds: 8 of 24 new names were missing
after their creation had returned. The same constant decided when attributes counted as stored, and how
long an attribute invalidation was retried.

| What the kernel does (`fs/fuse/dir.c` of EL9.9; the lookups also in mainline) | Consequence |
|---|---|
| A first lookup holds the lock of the parent until it has set the timeout | An invalidation waits for it, and for lookups that wait for the cluster lock being revoked |
| A revalidation holds no lock | Its late reply undoes `FUSE_EXPIRE_ONLY` |
| A full invalidation unhashes the dentry | It is safe against both, but breaks `getcwd`, detaches mounts and marks open files as deleted |
| A path walk checks the permissions of each directory before it uses a name in it | Invalidating those attributes, which never blocks, makes every later walk send a GETATTR |

## Options

| Option | Verdict |
|---|---|
| A larger margin | No bound exists |
| Invalidate each cached name, and acknowledge when that returns | Not built. It deadlocks until the expiry in a busy directory, and has the side effects above |
| `FUSE_NOTIFY_INC_EPOCH` | Not built. Recent kernels only, and it detaches every mount |
| No timeouts | Not built. One LOOKUP per path component |
| Prove that the reply is processed, expire the name, and block the directory meanwhile | Chosen |

**Proof.** A thread has at most one unprocessed reply. Its next request proves the processing, and so does
its exit. Otherwise a worker reads `/proc/TID/stat`: the reply made the thread runnable, so it has run if
it sleeps again or has used over 10 ms of CPU, unless it is reclaiming memory. A caller outside the
daemon's PID namespace gets no timeout in an entry.

A thread in state D counts as having run. Refusing that would deadlock: it may wait for the lock of a
blocked directory, whose holder waits for the proof.

**Blocking.** A revocation that has not finished after 5 ms invalidates the attributes of the directory,
holds its GETATTRs, and lets the cluster lock go. So the other node never waits for this kernel or its
scheduler. If the held GETATTR comes from a call that has the kernel's lock on the directory, the expiry
cannot proceed, and that directory stalls on this node until the names time out, for at most 1 s. Its
[kernel stack](remote-renames.md#a-lookup-of-the-old-name) now exempts such a call.

The dentry of a caller that has not run is removed instead after 100 ms, for an absent name or a closed
file. Doing so for a directory after 20 s broke `getcwd`, so its parent now stays blocked until the caller runs.

**Attributes** count as stored once a reply is processed whose request the kernel created after the first
reply with the new values. The preceding request or reply of the same thread proves that order.

**The lease.** A late caller can start a timeout that outlasts the lease, so the supervisor invalidates
the attributes of every inode when it lapses. That also stops the use of names.

**Threads.** Each blocking call had its own thread, 830 per second in the main job. A pool of fixed size
can deadlock, since a page invalidation can wait for a later one. The pool has 16 threads, and adds one
whenever no job has started for 2 ms although one is queued.

## What the kernel forces

Linux 6.12. Each case follows from giving any timeout, or from a value that has none.

| Case | Source | Only alternative |
|---|---|---|
| A thread sleeps between its reply and the store, or creates the inode after the lease has lapsed | `fuse_time_to_jiffies` runs in the caller, and nothing reports it | No timeouts |
| A `stat` overlaps the store | `fuse_change_attributes_common` clears `inval_mask` first, and `fuse_update_get_attr` takes no lock | No timeouts |
| A guest resumes before its jiffies advance. Inferred from one stale `stat` on Linux 6.1, 50 ms after a pause of 9 s | `fuse_update_get_attr` compares with `get_jiffies_64` | No timeouts |
| A starved creator delays another node | `fuse_create_open` stores its reply despite an invalidation | A GETATTR per scratch file |
| A fenced node splices up to its old size | `filemap_splice_read` reads `i_size`, which has no invalid state | Storing a huge size, which misplaces appends and pads reads instead |

The supervisor cannot know which page a stopped daemon was reading, and `invalidate_inode_pages2_range` stops there. So it splits a
range that has blocked for 20 ms into 16, down to single pages, with at most 2,048 blocked threads.

## Results

| | 1.1.1 | After |
|---|---|---|
| New names missing on a busy CPU | 8 of 24 | 0 of 24 |
| Wait of a writer for a reader of a stable directory | Up to 1.35 s | Up to 5 ms, by design |
| FUSE requests, messages and disk commands of a scratch file or a read-only open | | Unchanged |

Each request costs one more hash table lookup. An active mount has four more timer wakeups per second.

## A caller in state D

No test has shown a stale name or attribute from such a caller. In the source, the only sleeps between a reply and its timeouts that the daemon does not exclude are the
allocation of the inode and the wait for an earlier inode with its identifier. Stalling the first takes the throttling of a memory cgroup, which was not tried.
That caller holds the parent's lock, so an expiry of its name waits for it, and only the attributes are at risk. A fix would count state D as progress only once an
invalidation finds the inode.

A listing can be stalled at will, by a buffer whose page is on a paused volume. `stalled_listing_keeps_old_attributes.py` does so in state D for 4 s, across a remote `chmod`,
`unlink` and create, and sees no old result.
