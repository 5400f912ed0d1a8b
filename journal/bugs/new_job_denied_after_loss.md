# A job that opened the lock file after the loss is barred

**Found by:** An independent reviewer of the fixes of permissions and file locks, a model.

**Symptom:** While a former holder still runs, a new job gets `EIO` after an upgrade from 1.2.0, after a crash
of the daemon or another loss, or if it daemonizes with only a mapping of the file.

**Cause:** `/proc` does not show which description a descriptor or a mapping has, so the barrier bars a
process whose origin it cannot prove. The first and last cases are regressions of [another
fix](lost_lock_holder_admitted.md).

**Fix:** Before it bars a process, a worker probes each of its descriptions of the file with a request that names the file
handle: `F_GETLK` on a copy from `pidfd_getfd`, or a read of the mapping after `MADV_PAGEOUT`. The process is admitted if all are newer than the
loss. A probe fails without the right to attach, for a mapping whose first page the kernel does not evict (another process maps it,
or it is dirty or locked), and after 2 s. The process is then barred as before: end the former holders, and restart it.

**Cost:** By count: two requests per description, once for each process that would be barred.

**Test:** `tests/scenarios/regressions/locks/new_job_denied_after_loss.py`, with and without a cached page of the mapping.
