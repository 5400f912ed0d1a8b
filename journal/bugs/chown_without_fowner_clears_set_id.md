# CAP_CHOWN alone changed the owner of a set-ID file

**Found by:** Suspected by an independent tester, a model. Another model reproduced it.

**Symptom:** The `chown` succeeded and cleared the bits. A local filesystem returns `EPERM` without `CAP_FOWNER`.

**Cause:** FUSE leaves the bits to the daemon, so the kernel checks no change of the mode.

**Fix:** The daemon checks it. For a caller without visible credentials, `CAP_CHOWN` still suffices.

**Cost:** By count: up to three reads in `/proc` for such a `chown`.

**Test:** `tests/scenarios/regressions/permissions/chown_without_fowner_clears_set_id.py`.
