# Attributes that the kernel discards, limits or stores late

## Problem

The daemon's replies were right, but calls still returned old attributes. [The audit](promise-audit.md)
had listed three such cases as limits, and `bench history` avoided them. A fourth turned up here.

The kernel was Linux 7.3, whose source was not available. The code read was `fs/fuse` of 6.12 and parts of
later revisions. A scripted FUSE server, which held chosen requests, established the rest. The loops
ran on two real mounts. Those programs are not in the repository.

| What the kernel does | Known from |
|---|---|
| Discards a GETATTR or LOOKUP reply if an invalidation, a write or another reply came after it created the request. `stat` still returns the reply, but `SEEK_END` and permission checks use the old values | Source; server |
| Discards every such reply during `truncate`, `fallocate` and an extending `copy_file_range` | Source; server |
| During an extending `truncate` or `fallocate`, returns to `stat` the **smaller** of the reply's size and its cached size | Server only; no source that was read does this |
| Clears the invalid mark, then sets the timeout, then stores the values. `stat` reads all three without a lock | Source |
| Leaves the old timeout running at an invalidation | Source |
| Raises its cached size for `FUSE_NOTIFY_STORE` before it copies the data, also during a `truncate` | Source; server |
| Takes the lock of a regular file that an entry invalidation names as the parent | Source; server |

## The size

| Option | Verdict |
|---|---|
| Hold replies while a `truncate` runs | Not built. The kernel sets its flag before it queues SETATTR, so a reply that is already sent can be limited |
| `ESTALE` | Not built. Only path walks are repeated; `fstat` would fail |
| `FUSE_STATX` | Not built. It is sent only if the caller asks for the birth time |
| Store the true last byte | Not built. The store can wait for a page READ and then overwrite a newer byte |
| Store one byte from a null address before the reply | Chosen. The size rises, the copy fails with `EFAULT`, and no page changes |

The store makes the kernel discard the reply. So it is omitted while the reply carries new permissions,
unless a `truncate` or `fallocate` is pending or the request comes from `lseek`. The kernel stores a
SETATTR reply however late it is, so the store first waits for the file's lock after a recent one. The first
version let a late store undo a later local `truncate`; SETATTR replies now wait for it.

Stale calls in 5 s, while another node extends the file; 8 cores, one run each:

| Call, and other activity on its node | 1.1.0 | After |
|---|---|---|
| `fstat`; `ftruncate` | 5 in 1,041 changes | 0 in 671 |
| `fstat`; `fallocate` | 2,127 in 886 changes | 0 in 623 |
| `SEEK_END`; none | 1,887 of 16,488 calls | 0 of 1,214 |
| `SEEK_END`; `pwrite` | 460 of 489 calls | 0 of 285 |

`SEEK_END` is slower in that loop, because each call now waits for the lock. For a shrinking file, four
such loops gave 4,568 stale results before and 0 in 10,902 calls after. No store can lower the size.
That gain comes from the next section: a reply without a timeout needs no invalidation, so the next
one is not discarded.

A chaos run with upgrades then found one stale size on a new node, in 940,519 calls. The permissions counted
as stored only once *all* attributes had stopped changing, so after a live upgrade or a `chmod` a busy file never got
the store in time. They are now tracked apart, and assumed stored after an upgrade. In a loop of 15 s with one
`chmod`, the changes with a stale `fstat` fell from 36 of 1,794 to 2 of 1,702. That fits the 0.5 s in which new
permissions still suppress the store.

## Two concurrent `stat` calls

Real mounts showed one stale size in 3 million calls, too few to compare options. A minimal server
changed its attributes every 400 us instead, with five threads in `fstat`. One run of 30,000 changes each:

| Policy | Stale sizes | Stale times |
|---|---|---|
| Every reply has a timeout | 380 | 141 |
| Changed attributes have none at first | 101 | 87 |
| The same, and the old timeout has ended when they are stored | 0 | 0 |

We had expected the second policy to close the race. It does not, because clearing the invalid mark
revives the *old* timeout. Waiting for that timeout would stall a `stat` after a `write` for 1 s. So until it ends,
the daemon makes the kernel discard each GETATTR reply whose values only `stat` needs. Afterwards two replies,
250 ms apart, prove that the kernel has the values, and the third gets a timeout.

The kernel must store a smaller size, new permissions, and the replies to LOOKUP and `lseek` at once.
Those get the second policy. The times of directories keep the first: a shared scratch directory changes
between any two lookups, so every path walk would cost a GETATTR more.

Three alternating runs, 8 nodes on 8 cores:

| Cost | Before | After |
|---|---|---|
| Requests of `bench farm --scale 0.125 --rate 625 --duration 15s`, with its setup | 161,092; 159,361; 160,755 | 164,374; 162,059; 163,254 |
| Hot `stat`, 1,000 calls/s | 407; 414; 445 | 424; 435; 403 |
| `stat` after a local write, median in us | 118; 128; 129 | 301; 193; 192 |
| `fstat` after a remote append, median in us | 1,502; 1,307; 1,587 | 1,550; 1,739; 1,239 |

The added requests are GETATTRs. A scratch file still sends none.

## Permissions

One node alternated `chmod`, and another called `access` after each. Wrong answers of 150, three runs:

| Loop on the checking node | 1.1.0 | After |
|---|---|---|
| `pwrite` | 71; 72; 0 | 0; 0; 0 |
| `ftruncate` | 19; 16; 17 | 9; 7; 51 |
| `fallocate` | 75; 75; 75 | 75; 75; 75 |

A request that waits for a running write is always overtaken by it, so the kernel never learned the mode.
Replies to writes now wait 250 ms after a reply with new permissions, and the GETATTR that follows a
LOOKUP is stored. **The other two are not fixed.** The kernel stores nothing while they run, so delaying them
does not help, and the daemon cannot check for itself: requests carry no supplementary groups.

## `RWF_APPEND`

Not fixed. Its WRITE has the kernel's cached size as its offset and no flag, exactly like a `pwrite`.
`/proc/TID/syscall` would tell them apart, as it does [for mapped buffers](shared-mappings.md#reads-into-a-mapping),
but every extending write to a shared file would pay for a thread, and io_uring would stay wrong.

## Two failures on the way

- `fuse_dev_do_read` returns `ECONNABORTED` if the connection ends after it has dequeued a request, even
  without `FUSE_ABORT_ERROR`. The daemon now treats that as `ENODEV`. No test can force that window.
- `ReplacesSupervisorWhichKeepsItsDuties` had failed once. It passed 759 runs under CPU load. With the
  supervisor's scheduling group at nice 19, 49 of 502 runs failed, all in one way: the test restarted the
  node after the supervisor's last log line but before its exit. It now waits for the exit.

## Attempts to show the remaining race

Two real mounts on Linux 7.3 and a busy machine. One node kept raising a modification time, and readers on the other compared it with the last change that had returned.

| Readers | Changes | Stale times |
|---|---|---|
| 5 processes in `fstat` of a directory, without a pause | 42,594 | 0 |
| 24 with pauses of 0.4 ms, so that some are not waiting for a reply when another stores it | 32,196 | 0 |
| 4 threads with random pauses beside one in `stat` by path, for a directory | 13,150 | 0 |
| The same for a regular file | 10,376 | 0 |

The race is still in the kernel's source. Removing all timeouts would raise a scratch file from 5 requests to 27, so it was not done for a race that no test shows.
