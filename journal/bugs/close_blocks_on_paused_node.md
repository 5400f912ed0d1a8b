# SIGKILL does not end a close while the daemon is stopped

**Found by:** Listed among the limits of 1.2.0. A model reproduced it.

**Symptom:** With the daemon and its supervisor stopped, a killed process was still in `close` after 40 s.

**Cause:** `fuse_flush` in `fs/fuse/file.c` sends FLUSH with `force`. For such a request, `request_wait_answer` in `fs/fuse/dev.c`
skips the killable wait. Only a reply or an abort of the connection ends it.

**Fix:** None, and nothing was built. No process of the node runs, so none can reply. The kernel's request timeout aborts the
connection, which fails every descriptor of the mount for good. `FOPEN_NOFLUSH` is chosen at the open, before any lock is known, and FLUSH is the only
report of a `close`. With that flag, closing even a read-only descriptor would leave the process's POSIX locks held, as in 1.1.1. Resume the daemon.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/close_blocks_on_paused_node.py`.
