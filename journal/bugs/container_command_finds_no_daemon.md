# Commands in a container found no daemon

**Found by:** An independent tester, a model.

**Symptom:** With the host's network and a bind at another path, `rollfs status` reported that no daemon serves the
path.

**Cause:** The control socket is named after the host's mountpoint, which the container does not see.

**Fix:** Each daemon also listens under a name with the device number, which clients try last. That listener is not
handed over, so no format changes. A command that uses it during the pause of a live upgrade, or the restart after a
crash, fails and has no effect.

**Cost:** One socket. A command without a daemon reads `/proc/net/unix` once more.

**Test:** `regressions/names/container_command_finds_no_daemon.py`.
