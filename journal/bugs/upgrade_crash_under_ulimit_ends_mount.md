# A crash at the commit of a live upgrade could end the mount

**Found by:** An independent tester, a model.

**Symptom:** Calls gave `ENOTCONN` if the new daemon died under `ulimit -f` of 10 GiB. If the old daemon died during the commit, the node restarted or the mount ended.

**Cause:** Without room for the spare copy of the recovery memory, the upgrade went on with one. The commit also had three steps: the old record became invalid, the message was sent, and the successor was named.

**Fix:** The successor refuses before the pause unless it can map the spare copy, and maps only one copy at a time. Naming the successor is the only commit, both records stay valid, and a named successor serves without the message. That replaces `Daemon::run_without_restart()` of ab16ce69.

**Cost:** A mount with a hard `ulimit -f` between 7 and 14 GB needs `prlimit` before a live upgrade.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_crash_under_ulimit_ends_mount.py`, `tests/scenarios/regressions/upgrade/old_daemon_dies_at_commit.py`.
