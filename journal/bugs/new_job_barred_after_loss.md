# A job that opened the lock file after the loss is barred

**Found by:** An independent reviewer of the fixes of permissions and file locks, a model.

**Symptom:** While a former holder still runs, a new job gets `EIO` after an upgrade from 1.2.0, after a crash
of the daemon or another loss, or if it daemonizes with only a mapping of the file.

**Cause:** `/proc` does not show which description a descriptor or a mapping has, so the barrier bars a
process whose origin it cannot prove. The first and last cases are regressions of [another
fix](lost_lock_holder_admitted.md).

**Fix:** The upgrade is fixed: a description that a process shares with its admitted parent is new. The rest
is open, and nothing was built. Admitting orphans with a mapping would admit those of a former holder too.
Keeping admissions through another loss needs them per file. End the former holders, and restart the job.

**Cost:** By count: one `kcmp` per descriptor of the parent, once per process.

**Test:** `tests/scenarios/known_issues/new_job_barred_after_loss.py`.
