# linkat of an open file failed after a remote chmod

**Found by:** Suspected by an independent tester, a model. Another model reproduced it.

**Symptom:** `linkat` through `/proc/self/fd` gave `EPERM` after another node had cleared a set-ID bit.

**Cause:** With `fs.protected_hardlinks`, the kernel refuses another user's set-ID file by its stored mode, without a request.

**Fix:** The `chmod` of a set-ID file refreshes its watchers, as a [`chown`](new_owner_gets_eperm.md) does. The refusal remains, until a `stat`,
for an `O_PATH` descriptor, under protocol 1.1, and if a write or a truncation has cleared the bit.

**Cost:** By count: one round trip for such a `chmod` while another node has the file open.

**Test:** `tests/scenarios/regressions/permissions/link_after_remote_chmod_eperm.py`.
