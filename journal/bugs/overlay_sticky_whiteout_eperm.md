# A removed name could not be created again in a sticky directory of an overlay

**Found by:** An independent tester, a model.

**Symptom:** `touch` gave `EPERM`. In a user namespace, the copy-up of a sticky directory did too.

**Cause:** Overlayfs replaces the whiteout with the caller's user ID and the mounter's capabilities, and the daemon took
those of the thread from `/proc`. For a `user.` attribute, it distrusted the kernel's check after any change of the
sticky bit.

**Fix:** For a whiteout, the kernel's check counts if it has seen the current owners. For other files `/proc` still
decides, because the kernel may have checked a file that another node has since replaced. A sticky bit that a SETATTR
has set is stored under the lock that `setxattr` takes, so the kernel's check counts then.

Further seeds of `modes_match_local_filesystem.py` found two more refusals, both after a change of the directory's ACL. For a whiteout, the kernel now
repeats its check. And a request with another group than its thread's counts as one with unknown credentials.

**Cost:** By count: a check that needs `/proc` reads the thread's status twice.

**Test:** `regressions/permissions/overlay_sticky_whiteout_eperm.py`.
