# After a live upgrade under a soft size limit, a crash ended the mount

**Found by:** An independent tester of the fixes of membership and repair, a model.

**Symptom:** `ENOTCONN` after one kill of the new daemon.

**Cause:** Only the supervisor [raised the limits](crash_under_ulimit_ends_mount.md), but the successor inherits those
of the old daemon.

**Fix:** The successor raises them too.

**Cost:** None.

**Test:** `upgrade_keeps_soft_size_limit`.
