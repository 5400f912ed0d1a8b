# linkat of an open file failed after a remote chmod

**Found by:** Suspected by an independent tester, a model. Another model reproduced it.

**Symptom:** `linkat` through `/proc/self/fd` gave `EPERM` after another node had cleared a set-ID bit.

**Cause:** With `fs.protected_hardlinks`, the kernel refuses another user's set-ID file by its stored mode, without a request.

**Fix:** The `chmod` of a set-ID file refreshes its watchers, as a [`chown`](new_owner_gets_eperm.md) does.
[Protocol 1.3](../pushed-permissions.md) also covers `O_PATH` descriptors, writes and truncations.

**Cost:** By count: one round trip for such a `chmod` while another node has the file open.

**Test:** `tests/scenarios/regressions/permissions/link_after_remote_chmod_eperm.py`.
