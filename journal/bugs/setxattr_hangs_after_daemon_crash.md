# `setxattr` hung after a crash of the daemon

**Found by:** An independent tester, a model.

**Symptom:** After a `chmod`, a crash and an append on another node, `setxattr` never returned. With a reader and a busy appender, it gave `EIO` instead.

**Cause:** The new daemon revived the old SETATTR as a pending caller, which forbids raising the size until the kernel's inode lock has been passed. `setxattr` holds that lock during the GETATTR of its permission check, which waited for the raise. The usual way out samples the thread of the caller, which was not recorded. A caller outside the daemon's PID namespace had the same effect without any crash.

**Fix:** The recovery record has the thread. A caller that could wait for a page counts as finished once its thread has exited or sleeps outside the call. If nothing proves that, a GETATTR that /proc does not show to be a `stat` is answered after 1 s, and the kernel discards its size. Passing the lock for all recovered callers at once was rejected: it takes a thread for each file that has had a `chmod`, and fails if `setxattr` already waits at the crash.

**Cost:** An uninspectable `stat` that has waited 1 s for such a caller can return the smaller cached size, if a local truncation starts before it runs. No operation is added otherwise (by count).

**Test:** `tests/scenarios/regressions/upgrade/setxattr_hangs_after_daemon_crash.py`, `tests/scenarios/regressions/sizes/lock_holder_blocks_size_update.py`.
