# An appender with RLIMIT_FSIZE got SIGXFSZ after an upgrade or a crash

**Found by:** The reviewer of the mapping fixes, a model.

**Symptom:** An append far below the limit failed. A regression of
[old_protocol_short_copy](old_protocol_short_copy.md).

**Cause:** The new daemon did not know the limit, and inflated the size.

**Fix:** Before its first inflation under protocol 1.1, it reads the limits of the processes that have files open.
Untraced processes stay unknown, as do all if that scan takes over 3 s.

**Cost:** By count: one scan of `/proc`, for which a remote writer waits.

**Test:** `tests/scenarios/regressions/sizes/restart_kills_limited_appender.py`.
