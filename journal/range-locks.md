# Range locks and tree walks

## Problem

A first use of a file took an open lock and an inode lock, four messages and a mirror update, and read one sector. The
budget is 0.2 lock messages per background call of the main job. For the same reason, `du`, `tar -c` and `rm -rf` of a tree
that another node wrote waited for several round trips per file.

## Options

| Option | Outcome |
|---|---|
| Range locks in the filesystem: each user of an inode or open lock checks the range first | Not built. About 25 call sites take those locks, and each would need the rule |
| **Implied locks in the lock client** | Built. An implied lock is an ordinary cached lock that its master does not know, so guards, hooks, eviction and the kernel's caches needed no change. Masters, mirrors and reports see only ordinary locks |
| On a writer's conflict, drop every implied lock | Rejected. The hooks wait for the kernel, which can wait for that writer. A registration waits for nothing, also during a running hook or a pending conversion |
| Readers try the range, and writers give it up on a timer | Rejected. Every writer would pay two messages per file and a later conversion, also where nobody reads. With a yielding request, only ranges that somebody wants are lowered |
| A step in the finalize that takes the ranges of older locks | Not needed. Writers take CW under protocol 1.1 too, which an old master treats as any lock, and an inherited write mode is unusable until then. A version change already waits for recoveries |
| Directory locks as members | Not built. They were 0.004 of the messages per background call |

The range has 32 records because a node's last assets share a range with its scratch files, and that range never becomes
quiet. Other sizes were not measured.

## Background calls

`bench farm --rate 0 --scale 0.25` on 16 nodes, seconds 60 to 120, one run each. The frames keep their rate at this scale, so
they weigh four times what they do in the main job. Only they use buckets and directory times here.

| Lock messages per background call | All | Inode | Open | Range | Buckets and times |
|---|---|---|---|---|---|
| Before | 0.446 | 0.192 | 0.094 | | 0.064 |
| Range locks | 0.275 | 0.120 | 0.023 | 0.001 | 0.059 |
| Also owners | 0.271 | 0.120 | 0.023 | 0.001 | 0.058 |
| Also EX at the open of a shared log | 0.211 | 0.075 | 0.022 | 0.001 | 0.060 |

Weighting only the buckets and times as in the main job gives 0.17. That is an estimate: 64 nodes with all 20,000 assets were
not measured. With `--scale 0` there is no range message in the window. The append to a shared log took PR for its lookup
and then converted it; a node now remembers for 60 s that it appended, unless it also read the file or keeps it open.

## Tree walks

5,000 files of 12 kB in 100 directories, written on another of four nodes, at the default latencies. The machine had a load
of 40 to 70 on 32 cores, so the rates are low and noisy; the last two rows alternated three times.

| Files/s | `du` | `tar -c` | `rm -rf` |
|---|---|---|---|
| Range locks with the old stat-ahead, one run | 3,800 | 600 | 740 |
| Release 1.1.1 | 3,235-3,801 | 392-584 | 684-771 |
| With `WalkPrefetcher` | 11,988-13,457 | 2,823-3,666 | 3,256-4,934 |
| Target | 20,000 | 3,000 | 5,000 |

| Per file, on the walking node | `du` | `tar -c` | `rm -rf` |
|---|---|---|---|
| Lock messages, without and with the prefetcher | 1.39, 0.12 | 1.37, 0.12 | 6.1, 4.3 |
| Disk commands, without and with it | 0.11, 0.10 | 1.92, 1.14 | 2.65, 1.59 |
| FUSE requests | 1.1 | 8.3 | 3.2 |

- Range locks alone gained nothing in time: the walk reached each directory before its ranges were granted.
- Writing the records that a removal returns with one command per run lowered its durable writes from 1.16 to 0.8 per file.
- A yielding writer first became the owner of its newest inodes, and needed a second step 250 ms later. It now writes the
  range home at once.
- The prefetch of a removal does not request open locks in EX: a fair request would keep every node from opening a file that
  one node has open and that is not removed after all.
- A cold `ls -l` of 100,000 files ran at 10,700 and 18,500 entries/s, with medians of 65 and 31 us.

What remains is the FUSE round trip. In a profile of `du`, the daemon's own code had 26% of its time and the rest was the
kernel and polling. READDIRPLUS would remove that request, but was not built: `ReplyTracker` and `PauseGuard` follow one
name and two timeouts per reply, and a live downgrade would give 1.1.1 a connection that sends it.

## Faults found

- The random lock test found that a grant in CW replaces an implied PR without covering it. No member uses CW, which is now
  part of the contract.
- Seed 10930: the wait for a quiet range, up to 64 s, also held back `release_all()`. It now defers only the yielding request.
- The search for a lookup's listing was a list walk, and took 2% of the user time of the main job.

## Planted bugs

| Bug | Failed tests in `dlm_test`, `fs_test` |
|---|---|
| A write mode is usable without CW | 6, 0 |
| The range is released while it implies locks | 1, 0 |
| A live upgrade forgets which locks are implied | 1, 6 |
| `execve` reads the watchers of an implied lock | 0, 3 |
| A rollback keeps the implied locks | 1, 3 |
| A writer gives up CW before its members | 3, 0 |
| The prefetch of a removal requests open locks in EX | 0, 1 |

Fifteen seeds of the cluster simulation caught only the first and the third.

## Tree walks again

On a quiet 8-core VM, where a FUSE request takes 35 to 50 us although the daemon polls. One run each, per second:

| Variant | `du`, cold and warm | `tar -c` | `rm -rf` | `ls -l` | `bench listing` |
|---|---|---|---|---|---|
| As built | 12,378, 25,075 | 2,866 | 4,603 | 5,692 | 10,150 |
| The program and the daemon on one CPU, with `taskset` | 18,952, 43,182 | 4,356 | 8,974 | 14,263 | 18,081 |

In a cold `du`, the daemons spend 27% of their time on replies, mostly to wake the caller, 21% polling, 12% on the first touch of heap
pages and 11% sending. `ls -l` takes three requests per entry, since it also reads `security.selinux`. A daemon cannot pin its callers,
so the second row only shows the cost of the wakeups.

A wider prefetch window, in three or four runs each:

| Window | `du` | `rm -rf` | `bench listing` |
|---|---|---|---|
| 512 | 9,914-14,904 | 4,331-5,700 | 6,909-16,561 |
| 2,048 | 12,419-15,543 | 2,714-6,770 | 17,925-20,950 |
| Growing from 512 to 2,048, so that a short walk wastes little. Kept, although the ranges overlap | 11,430-12,675 | 3,230-6,409 | 12,845-23,843 |

Only fewer requests can reach 50,000 entries/s. None of these was built:

| Kernel feature | Obstacle |
|---|---|
| READDIRPLUS | The INIT flag is permanent, and `fuse_readdir_uncached()` has no fallback for `ENOSYS`, so such a mount could not return to 1.1.1. `parse_dirplusfile()` copies each name to the caller before it starts that entry's timeouts. A caller can thus sleep in a page fault within a reply, which `ReplyTracker` takes as its end. With `READDIRPLUS_AUTO`, `du` would gain only for the first reply of each directory |
| Listing cache | It does nothing for a cold walk. An open descriptor reads it without a request, and 1.1.1 would never invalidate it |
| Symbolic link cache | It does nothing for a cold walk either. READLINK would hold a page lock, so other callers would wait in the kernel, out of reach of the request timeout |
