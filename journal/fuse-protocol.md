# The FUSE protocol and the kernel's caches

## Problem

The kernel answers some calls without asking the daemon. Each such answer must stop before the
cluster lock behind it is released and before the lease ends. Most invalidations block behind
requests that may themselves wait for that lock. At the same time every request costs a round trip
(10 us on one CPU, 80-160 us across CPUs), so the number of requests bounds the scratch rate.

The daemon speaks the protocol directly, because Debian's libfuse 3.14 cannot negotiate
`HANDLE_KILLPRIV_V2`, and because the lease check has to sit between the result and `writev`.

## Requests per scratch cycle

Create, unlink, write, read, close. Traced with `strace` on a real node, Linux 7.3:

```
LOOKUP CREATE GETATTR LOOKUP UNLINK WRITE READ RELEASE FORGET
```

That is 9 requests, of which the caller waits for 7, and 17 reads and writes of `/dev/fuse`. Each
directory in the path adds nothing while its name and attributes are cached. Linux 6.1 should add
two GETATTRs of the parent (read from its source, not measured).

One thread ran 6,100-7,300 cycles/s of 16 KiB in a private directory, and 7,000-7,800 on the
daemon's CPU (three runs each). The machine had a load average of 200 on 32 cores, so these show
only the order of magnitude. An idle daemon had 8.8 MB resident (2.9 MB proportional) and its
supervisor 4.3 MB (0.6 MB).

[Later changes](scratch-capacity.md#fewer-fuse-requests) removed the GETATTR and the second LOOKUP.
The table has the state of release 0.1.0.

| Request | Status |
|---|---|
| FLUSH | Removed by `FOPEN_NOFLUSH` |
| GETXATTR before a write, GETATTR before a read | Removed by `FOPEN_DIRECT_IO` |
| GETATTR of the new file | Kept. A timeout in the CREATE reply would remove it, but an invalidation that arrives before the kernel has instantiated the inode is lost. It could be made safe by delaying a revocation until a later request names the inode, with expiry as the fallback. Left for later |
| LOOKUP before UNLINK | Kept. A timeout on the name would tie the release of a bucket lock to an invalidation that blocks behind any pending CREATE in the directory |
| RELEASE | Kept. Only `FUSE_NO_OPEN_SUPPORT` removes it, and that forces cached reads, which tear |

## Decisions

- **No table of file handles.** A handle is the inode's count of data losses at `open`. That fails
  exactly the descriptors that were open during a loss, and leaves less to hand to a new binary.
- **Dense, reused node identifiers,** so that the supervisor learns which inodes have pages from a
  bitmap in shared memory.
- **One filesystem reference per inode,** whatever the lookup count, so a rejoin takes one call each.
- **No `ATOMIC_O_TRUNC`.** It saves a request on a rare path, but truncates before the kernel has
  finished its own checks.
- **A name that appears between LOOKUP and CREATE.** The kernel checks no permission after a CREATE,
  and the request carries neither supplementary groups nor capabilities. `ESTALE` makes the kernel
  walk the path again and check, but only once. So the daemon opens the file itself in the one case
  that it can decide, the owner, and uses `ESTALE` for the others.
- **A thread per blocking invalidation.** A superseded page pass stays blocked until a later one has
  finished, so a pool of fixed size can deadlock. With four mapped readers, 100 revocations needed
  100 superseding passes and took 0.33 s in all, with no stale read.
- **One pause timer for many replies.** Arming a timer per reply costs two system calls. Replies
  share a deadline 100 ms ahead instead, and their timeouts are computed from that deadline.
- **A timeout cannot cancel a filesystem call.** The request fails with `EIO`, the call continues,
  and FORGETs are deferred meanwhile, since the kernel no longer keeps the call's inodes.
- **A dead daemon leaves its mount in place.** Unmounting would let render jobs write frames to the
  local directory beneath it.

## Wrong guesses

- We assumed that a completed entry invalidation proves that the name is gone. On 7.3 it does: it
  blocks behind a pending LOOKUP even for an absent name (measured). But patches on linux-fsdevel
  from 2026 show kernels that search for the dentry before locking the parent, and those miss a
  dentry that an answered LOOKUP is about to insert. A revocation now counts only if the kernel
  found the dentry, and otherwise waits for expiry.
- The test with mapped readers hung under AddressSanitizer. Kernel stacks showed a test artifact:
  a repeated page fault holds `mmap_lock` while it waits for its READ, and the session, then in the
  same process as the readers, was blocked in `mmap`. The readers are now processes.
- Ten bugs were planted, one at a time. The tests caught nine. They missed the removal of the
  supervisor's abort, because a daemon killed during a blocked *entry* invalidation still exited on
  7.3. The test now blocks a *page* invalidation, and catches it.
