# Blocked workers kept the port of a crashed daemon open

**Found by:** The reviewer of the late fixes, a model.

**Symptom:** Calls on a `hard` mount with a fixed `listen` port failed with `EIO` after 11 s.

**Cause:** Workers that wait for a page outlast `SIGKILL`, and shared the descriptors of the daemon. The page waited for
the rejoin, and that for the port.

**Fix:** Each worker of the session has its own descriptor table, with only `/dev/fuse`, the reactor's event and the
standard streams. That replaces the special thread of [forced_size_blocks_restart](forced_size_blocks_restart.md). The
first version broke `PageSplicer`, whose jobs pass descriptors to the event loop; it now has a pool of its own.

**Cost:** By count: three system calls per new worker.

**Test:** `tests/scenarios/regressions/mapping/mapped_load_blocks_restart.py`.
