# A former owner that /proc does not show could change the mode

**Found by:** A reviewer of the source, a model. Another model reproduced it.

**Symptom:** With the daemon in its own PID namespace, `fchmod` by the former owner succeeded after a remote
`chown`.

**Cause:** An unknown capability counted as present.

**Fix:** With unknown credentials, only user ID 0 is privileged, unless the kernel has never had other
permissions for the inode. Refusing user ID 0 too was rejected: `tar` in a container calls `fchown` and then
`fchmod`. An `open` that depends on unknown groups gets `ESTALE`, and so a new check by the kernel, unless
that has stored the last permissions.

**Cost:** A caller with unknown credentials and another user ID cannot use `CAP_FOWNER` or `CAP_CHOWN` on a
file whose permissions have changed while the kernel knew it. One with user ID 0 and without those
capabilities needed [another fix](uninspectable_root_acts_as_owner.md).

**Test:** `tests/scenarios/regressions/permissions/former_owner_outside_pid_namespace.py`.
