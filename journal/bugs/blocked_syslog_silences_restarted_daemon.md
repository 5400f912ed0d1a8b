# A daemon that was restarted while `syslog` blocked logged nothing

**Found by:** The developer of [an earlier fix](blocked_log_keeps_stale_pages.md), a model.

**Symptom:** Its messages were lost until its next restart, also after the reader of the log had resumed.

**Cause:** The supervisor's log thread held the locks of the sink and of `syslog()` at the fork. By reading, the forked process that claims the references of a dead daemon would also have hung in `closelog()`.

**Fix:** A sink without state sends each message to `/dev/log` itself. No library call can reset the lock of the C library in a child.

**Cost:** A socket for each message. The receiver adds the time.

**Test:** `regressions/recovery/blocked_syslog_silences_restarted_daemon.py`.
