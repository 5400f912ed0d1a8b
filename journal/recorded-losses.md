# Recording a loss before it can happen

Release 1.2.1 found out about a loss afterwards, from the failed node, from clocks, and from probes of each process. Every such
inference had a case in which it was silent, and one in which it gave a false error.

## The write intent

Until a failed node had rejoined, other nodes could rename a file whose stores it had lost. At the rejoin, it compared the file's
times with the end of its lease to spare a rewritten file, which `cp -p` defeats.

| Option | Result |
|---|---|
| A flag from `open` to `close` | Fails each file that was merely open with `O_RDWR`, and costs scratch files a commit |
| A flag while the node has writable pages | Exact, except that the kernel reports no store. A node that rejoins with clean pages would still fail its job's `rename` |
| The same with a random tag of the mount | Chosen. After the rejoin, the mount withdraws the intent if no write-back was lost. The tag keeps it from withdrawing that of a later failure |

The intent is committed before the first page of a pin, and cleared by the next commit after it, within 80 ms. An orphan needs no
commit, since that of a `link` includes the field. SQLite's index and LMDB's lock file have none: they have their own record, and
change nodes most often. A truncation to size 0 or a reporting `fsync` replaces an abandoned intent by a state, from which the
rejoining node learns of it without a clock. Format 1 has no space for the field, and keeps the comparison of times.

Two nodes took 200 turns at one page, with the default disk latency, on a machine with a load average of 68 on 32 cores. In three alternating
runs, the median turn took 2.4 to 2.8 ms for a load on format 1, and 4.6 to 5.1 ms on format 2. A store took 5.0 to 5.5 ms and 6.6 to 7.6 ms.

The plan also had a counter per inode that each description samples. The serial number in the file handle already is such a sample,
and is part of the handover format, so it stayed. A failed write-back now reaches the inode at once instead of at the next rejoin.

A running program compares `data_version` instead of a hash of its block numbers and first MiB, which reused blocks could reproduce.

## Processes that lose a lock

| Option | Result |
|---|---|
| Classify at the first change, and probe each description (1.2.1) | Missed descendants without the descriptor. A probe failed for a locked or shared page, and then denied a new job |
| One scan of `/proc` that all requests wait for | A process that is blocked on another filesystem stalls the mount |
| Scan again after a restart | Denies the jobs that opened the file since. The prototype failed `new_job_denied_after_loss` |
| List the processes at the loss, and scan each before its next open or change | Chosen. The lists of denied and unscanned processes survive restarts and upgrades |

The parent links in `/proc` miss `sh -c 'job &'`, whose parent has exited. The process event connector reports every fork before the
child runs. `lost_lock_descendants` wrote in 5 of 5 variants
on 1.2.1, and in none in 20 runs since.

The first version subscribed only from the loss on, and with a socket of the daemon. It missed the orphans from before the loss, and those of a restart.

| Option | Result |
|---|---|
| Deny the holder's session | Misses `setsid`, and denies unrelated jobs of one shell. Not built |
| Mark the holder with an inherited resource limit | Needs no state, but changes the user's process, and `flock 9` in a script would mark only the `flock` command. Not built |
| Follow all forks from the mount's first lock on | Chosen. The supervisor keeps the socket, and the table of parents is in the recovery memory |

A socket filter drops threads and other events, and the daemon reads the rest four times per second, so a fork wakes nobody.
The first lock of a mount reads the parent of every process once.

The probe also recognized a `dup2` over the descriptor of a waiting `F_SETLKW`. The system call of the thread that waits for that
FLUSH shows the same. Answering the wait with `EINTR` to restart it was rejected: without a signal, `ERESTARTSYS` reaches the program.

## Hole punches

After the reply, the kernel removes the pages of the hole, and waits for each one that has a pending READ. The faulting thread
can store to the page before the woken caller runs.

| Option | Result |
|---|---|
| Delay the READ until the caller waits for it | [Lost 614 of 639 stores](bugs/punch_discards_later_store.md) |
| Fail the READ | The fault repeats it before the caller runs, and then raises `SIGBUS`. Not built |
| Serve the data from before the punch | Right, but it must keep the freed blocks, and returns stale data if the page survives. Not built |
| `RETRIEVE` each such page afterwards | A flush or an `mmap` also removes pages. Not built |
| Delay the READ, and record a possible loss if the caller waits for it | Chosen. Readahead is refused, and a file without a writable mapping is exempt, so a program that leaves the range alone gets no error |

The first version recognized readahead by its size, and `punch_fails_intact_msync` failed 8 of 95 runs: readahead has a single page if its
neighbors are cached. A READ now also counts as readahead if its thread is seen not to wait for it.

A page that the hole covers only in part was exempt at first, because an error also hits programs that use its other bytes. That lost 5 of 12 stores
silently, so it now counts too. Serving its old data, for the kernel to zero, was rejected. A READ that arrives after the reply can be for a page that the caller has
passed, a write-back before the zeroing would restore the old bytes, and a `pread` shows the zeros earlier all the same.

## Watched pages across an upgrade

The pipes that reference dropped pages, and the copies that they are compared with, now pass to the successor. That adds up to 64 MiB
to the state. Release 1.2.1 cannot take them, so they are released before a return to it, as before.
