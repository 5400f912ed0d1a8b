# A POSIX lock stayed after its fcntl had failed

**Found by:** An independent tester of clients and connectors, a model.

**Symptom:** Another thread closed the descriptor during `F_SETLKW`. The lock was granted, and outlived the
process.

**Cause:** No unlock reaches the daemon when the kernel detects that close.

**Fix:** A FLUSH checks in `/proc` whether the descriptor of each waiting call of its owner is gone. Such a
grant is released. An untraced caller, or a number that is reopened on the same file before the FLUSH, is not
recognized.

**Cost:** By count: two reads in `/proc` per such `close`.

**Test:** `tests/scenarios/regressions/locks/posix_lock_outlives_process.py`. `known_issues/records/uninspectable_lock_outlives_process.py` shows the rest: the FLUSH of the
call's own descriptor equals that of a duplicate, after which the wait must succeed.
