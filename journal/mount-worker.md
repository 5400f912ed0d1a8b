# A worker process for the calls into the mount

## Problem

No notification lowers a cached size, changes cached permissions or moves a dentry, so the daemon must call into its own mount. Release 1.2.1
did that on the threads of one pool, which grew by a thread for each 2 ms without progress.

- A rejoin with 20,000 open files took 2,585 threads. Each `statx` waited for the rejoin, and the rejoin for jobs behind those in the same queue.
- Callers abandoned jobs and started new ones. Two chaos runs were ended at 15,000 threads.
- A thread that is blocked on the mount outlives `SIGKILL`, and with it its daemon.
- The daemon could not map a file: a page fault locks the address space until the daemon answers. So it woke futex waiters with `ptrace`.

## Design

`MountWorker` sends jobs over a socket to one process, which has no other descriptor of the daemon. `JobQueue` makes no system call. It keeps one running and
one queued job per inode and kind, and has a pool per kind, so that no `statx` queues behind a wait for a lock.

A request names a thread, not a process. So each thread reports its identifier before its first call, and the daemon reads the socket before it classifies a request.
The empty SETATTR of a dead worker can reach a later daemon. It is recognized by its caller's fatal signal, without any table.

| Option | Verdict |
|---|---|
| Bounded pools in the daemon | Landed first, as the interface. It leaves the last two problems |
| The supervisor starts the worker, which survives its daemon | Not built. After an upgrade from 1.2.1 the new daemon serves before the supervisor has executed the new binary, and that step can fail. The daemon would need its own way to start one, and the protocol would need versions |
| Each daemon starts its own from `/proc/self/exe`; the supervisor reaps that of a dead daemon | Chosen. Nothing is handed over, so 1.2.1 needs no change |
| `fork` without `execve` | Not built. A replacement would copy the page tables of a large daemon, and keep its old heap |

The socket cannot show the worker's death, since a blocked thread keeps it open. The main thread therefore has a pipe in a descriptor table of its own.

Page invalidations stay in the daemon, because they need `/dev/fuse`. That pool ends at 1,024 threads. The last 256 are reserved for a pass that supersedes
a blocked one, and at most 256 files withhold a write-back, each with up to two threads.

## Futexes

| Option | Verdict |
|---|---|
| `PTRACE_INTERRUPT` of each waiter (1.2.1) | Deleted. It fails under a debugger, and had to patch the registers of a thread that had left its wait |
| Compare recalled pages with a copy, and wake the changed words | Not built. It needs no `/proc`, but nothing shows whether a file has waiters. Every node with a mapping would copy its pages at each recall, and take the lock and read them again after each remote change: for LMDB, the whole cached database |
| Find the waits in `/proc`, and wake them from the worker | Chosen. A file without a waiter costs no lock |

A wait begins on a cached page, so an invalidation precedes each remote change. That starts a check. Without any polling, `lmdb_dead_writer_blocks` failed: the death of a node invalidates nothing. So a file with waiters is also checked every second.
`FUTEX_CMP_REQUEUE` compares the word, so a truncated file raises no `SIGBUS`. A child of the worker maps the file, since its page fault can wait for another job.

## Mistakes

- The first version compared the whole key of a job with a request, so the lookups that carry a second inode went unrecognized. `FreesARemovedDirectoryWithAnInotifyWatch` found it.
- With the bound alone, and the sizes still on the old threads, the rejoin above filled the pool (772 threads) and took 45 s.
  With both on the worker, it takes 20 threads and 4.5 s.
