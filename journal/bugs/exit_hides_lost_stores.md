# A job without a failing call exited with 0 after its stores were lost

**Found by:** An independent tester, a model, for a crash of the daemon in `munmap`. The developer, a model, found the exit without `munmap` and without a descriptor.

**Symptom:** The job's status was 0, and every node read the old content without an error.

**Cause:** Each report needed to know the job. A signal needs its mapping in `/proc`, which `munmap` and an exit remove before they wait, or the list of the file's
users, which a crash or a live upgrade loses. No signal changes the status of an exit. The report at the FLUSH of an exit had exceptions for locks and other descriptors.

**Fix:** The readers get the error unless the writer is seen to get one. The reply to one write-back with lost stores is withheld, which keeps each `munmap` and exit
waiting, and `/proc` is scanned. If a thread waits in `fuse_vma_close` without a descriptor or a fatal signal, or if no process is found that gets an error or a
signal, the node marks the file from offset 0 at its rejoin. Only then is the reply sent. That also covers a write that fails on a healthy node.

The mark also follows each exit with status 0 whose `close` fails, and the RELEASE of a mapping whose `munmap` has returned before the commit. Only the index of SQLite and
the lock file of LMDB are exempt, by their names or headers, since those libraries rebuild them.

A process can block its part of that scan. After 10 s the file is marked: see [threaded_munmap_loses_stores](threaded_munmap_loses_stores.md).

Recording the users in the recovery memory was the first plan. It would have missed exits, so it was dropped.

While another process had a descriptor of the file, the reply could not wait: see [lost_stores_readable_before_rejoin](lost_stores_readable_before_rejoin.md).

**Cost:** The stack does not show the file, so a job that waits in `munmap` makes every file unreadable that loses stores on its node at that time. So does a process that
has the file open and exits with 0 without having stored. That `munmap` or exit waits for the rejoin, also on a `soft` mount. Nothing changes without a loss.

**Test:** `regressions/mapping/exit_hides_lost_stores.py` and `daemon_crash_in_munmap_loses_stores.py`.
