# A stalled log reader left stale pages after a crash

**Found by:** An independent tester of the fixes of membership and repair, a model.

**Symptom:** After a kill of the daemon, a mapping kept returning data that another node had overwritten.

**Cause:** The [first fix](blocked_log_evicts_node.md) spared the supervisor, which blocked in its message about the
crash.

**Fix:** The supervisor has a log thread too. A forked daemon starts its own, with a new sink, since its parent's thread
may hold the old one. A thread that was blocked in `syslog` at the fork [still silenced the new daemon](blocked_syslog_silences_restarted_daemon.md).

**Cost:** One thread.

**Test:** `blocked_log_keeps_stale_pages`.
