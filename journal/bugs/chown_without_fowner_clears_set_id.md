# CAP_CHOWN alone changed the owner of a set-ID file

**Found by:** Suspected by an independent tester, a model. Another model reproduced it.

**Symptom:** The `chown` succeeded and cleared the bits. A local filesystem returns `EPERM` without `CAP_FOWNER`.

**Cause:** FUSE leaves the bits to the daemon, so the kernel checks no change of the mode.

**Fix:** The daemon checks it. An uninspectable caller who is not the owner is refused, since nothing shows its `CAP_FOWNER`:
`notify_change` turns the removal into a change of the mode, but `fuse_setattr` drops that before `setattr_prepare`, and the request has only the user ID.
At first `CAP_CHOWN` sufficed for such a caller.

**Cost:** By count: up to three reads in `/proc` for such a `chown`. An uninspectable root gets a false `EPERM` for another user's set-ID file,
and must clear the bits with `chmod` first (`known_issues/names/uninspectable_root_chown_gives_eperm.py`).

**Test:** `tests/scenarios/regressions/permissions/chown_without_fowner_clears_set_id.py` and `uninspectable_chown_needs_no_fowner.py`.
