# The waits under the kernel's directory lock

## Problem

Durable creates and unlinks cut the scratch capacity from 21,000 to 14,600 files/s. The kernel locks a directory for the LOOKUP and the CREATE of an `open`, and again
for the UNLINK. Those waited for a network round trip (N) and two commits (D), so one node made about 550 files/s in a shared directory, with any number of threads.

All figures are from 32 cores (AMD EPYC family 25, Linux 6.18.44) and builds without optimization profiles.

## Floors

`rollfs bench floor --protocol` [imitates](../docs/development/bench.md#fuse-floor) each design on an empty filesystem. These are single trials of 10 s of the main job on 64 mounts.
The CPU time includes the background load and the load generator.

| Design | Waits under the lock | p99 at 24,000/s, ms | Lock per file, ms | CPU per file, us | Completed of 32,000/s |
|---|---|---:|---:|---:|---:|
| Name locks, as in 1.2.1 | N + 2 D | 475 | 4.2 | 1,143 | 24,896 |
| Deferred commit | N + D | 73 | 2.9 | 1,130 | 29,098 |
| Speculative name lock | D | 45 | 2.4 | 1,153 | 30,399 |
| The name's master commits, with a deferred create | 2 N + D | 122 | 3.5 | 1,190 | |
| A conditional write claims the name | 3 D | 26 | 3.0 | 1,014 | |

**No floor met 25 ms at 24,000/s on this machine,** although the prototype of the first had reached 24,375 on another day. They keep 24 to 29 of its 32 cores busy, so waits in run queues are most of each hold. A design for 30,000/s needs fewer wakeups,
not only fewer waits.

The conditional write won although it waits longest: it sends no message to a peer, and a thread of the disk serves several commands per wakeup. It was not built. It lowers the limit of one
node to 3 D, needs a new disk structure and COMPARE AND WRITE from every array, and its floor omits the log entry and the collisions in a sector. It is the next design to try.

## Two designs in the daemon

Three alternating runs. The host took 2 to 14% of the CPU time during them, unevenly, so the row of the main job ranks the designs only roughly.

| | Name locks | Deferred commit (kept) | Also a speculative lock (`7d30b1d`) |
|---|---|---|---|
| 2 nodes with 16 threads in one directory, files/s per node | 404; 428; 394 | 567; 561; 518 | 678; 717; 692 |
| 1 node with 16 threads in its own directory, files/s | 549; 554; 530 | 797; 842; 812 | 750; 854; 785 |
| Main job, 64 nodes at 12,000/s: p99, ms | 532; 2,425; 7,012 | 91; 87; 365 | 2,032; 5,702; 6,029 |
| The same: FUSE requests per file, first run | 16.6 | 17.2 | 17.0 |
| 5,000 scratch files/s, 50 lasting files/s and 1 listing/s in one directory: scratch p99, ms | 15.5; 16.0 | 16.9; 13.8 | 13.8; 344 |
| The same: median of a lasting file, and of a listing, first run, ms | 5.9; 20 | 6.0; 21 | 5.4; 19 |

In one pair of searches on a quiet host, with trials of 5 s, the highest rate that passed rose from 10,938 to 12,250 files/s with the deferred commit, and the p99 at 7,000/s fell from 15.9 to 11.5 ms.
**This change alone misses both targets: 22,000 files/s, and 1,100 for one node.**

With the other speed changes of 1.3 (`e9dbcc6`), one search on another such machine gave 10,938 files/s for 10 s, so it shows no further gain. The p99 at 5,000/s was 10.2 ms: 7.9 ms for
local files, and 15.9 ms for those with a second node. One node made 644 to 657 files/s in a shared directory, and 932 to 966 in its own.

### Deferred commit

The [manual](../docs/design/architecture.md#deferred-commits) has the rules. `do_open` calls `may_open` after `open_last_lookups` has unlocked the directory, also for a file that it has
created. With `default_permissions`, `fuse_permission` then fetches expired attributes, and `do_filp_open` repeats the call once after `ESTALE`. We read this in Linux 6.12.
`regressions/names/deferred_commit.py` checks it on the running kernel.

- The first version kept the locks of the create in a background task until the commit. That needed no further rule, but helped only pending names. Releasing them also
  lets the threads of one node share commits in a directory of their own.
- The first design had no receipt: an absent inode meant a lost commit. But another node can remove and free the file during an eviction, and the kernel would then create it twice.
  Each CREATE without an attribute timeout already had that race, so they all keep their receipt now.
- The first scenario for that race passed without the receipt, because the grace period kept the file. Once it waited, the file was still created twice: the size that the fenced node had
  inflated could not be lowered, which turned the reply into `ESTALE`. The simulator has no such size.
- The GETATTR is one more request, so it is used only after another thread has taken the lock within 2 ms of its release.
- An entry timeout of 0 would hide the name from `O_PATH` too, but costs each unlink a LOOKUP under the lock.

### Speculative name lock

LOOKUP and CREATE are answered at once, and the GETATTR waits for the name lock too. It gives one node another quarter, and was removed:

- A LOOKUP does not show its call, and a `stat` must not get a speculative `ENOENT`. The daemon has to read `/proc/TID/syscall` for each file, and even that does not show whether the name is the last of its path.
- `fsnotify_create` runs before the GETATTR. So without any fault, the loser of two exclusive creates reports a creation and a close, and `O_PATH` can open a file that never exists.
- The inode is locked before the name, against the lock order. One early run hung; we did not prove that this was the cause.
- It gained nothing in the main job.

## Fewer masters

The floors suggested that a busy master would serve several requests per wakeup. With all locks on 8 of the 64 nodes, the daemons took 930 and 833 us of system time per file at 12,000/s,
against 857 and 892 us, and with 3 masters 828 us. All five runs were overloaded, and the count of messages did not fall. No gain was shown.

## The commit of the unlink

No request follows an UNLINK, so its commit stays under the lock. Answering `ESTALE` and waiting in the path walk of the retry would cost three more requests, and use up the only retry.
