# Calls through an overlay were refused after a local `chmod`

**Found by:** A tester (a model).

**Symptom:** A caller with the mounter's user ID and no capability got `EACCES` from `ftruncate`, `read`, `chmod` and `rmdir`. In a rootless container,
a user got `EPERM` for removing their own file from a sticky directory, and for `chown(path, -1, -1)` of their own set-ID file.

**Cause:** After any change of a file's permissions, the daemon repeated the kernel's checks with the capabilities in `/proc`, but overlayfs acts with those of its mounter.
The check of that `chown` used the mounter's user ID.

**Fix:** A change that this node's own `chmod` or `chown` explains causes no repetition, since the kernel stores its reply. The `chown` also accepts the thread's user ID.
The refusals remain for a file whose permissions another node or an ACL has changed, or that the kernel knew before a live upgrade or a restart of the daemon.

**Cost:** None. Such files need fewer reads of `/proc`.

**Test:** `regressions/permissions/overlay_refuses_caller_without_capabilities.py` and `rootless_overlay_gives_eperm.py`.
