# A former owner in a user namespace could change the mode

**Found by:** A reviewer of the source, a model. Another model reproduced it.

**Symptom:** After another node's `chown`, a job that had called `unshare(CLONE_NEWUSER)` set mode 666 through
its descriptor.

**Cause:** The kernel checks the owner that it has stored. The daemon's repetition read `CapEff` without the
user namespace. It also ran before the lock of the change, so a remote `chown` could intervene.

**Fix:** A capability counts only if `uid_map` and `gid_map` include the file's owner and group, also for the
sticky bit. `OwnerChecker` runs under the inode lock of each SETATTR and change of an extended attribute. So do, since 1.3.1, the checks
of [`truncate`](former_owner_truncates_after_chown.md) and [`link`](former_owner_links_after_chown.md).

**Cost:** By count: up to five reads in `/proc` for a privileged change of a file whose permissions have
changed. No message.

**Test:** `tests/scenarios/regressions/permissions/former_owner_in_user_namespace.py`.
