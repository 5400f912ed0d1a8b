# `umount` gave `EBUSY` during another node's `rm -rf`

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** 16 of 16 unmounts of an idle node failed.

**Cause:** A regression of [the release of names by lookups](reused_name_breaks_getcwd.md), which held
descriptors on the mount.

**Fix:** Those lookups and the refetches of permissions use a detached copy of the mount. A thread keeps it
until it has been idle for 1 to 2 s or the mount table changes, so only the start of a burst touches the
original. Without root there is no copy, and the error remains.

**Cost:** One thread and one `open_tree` for each burst.

**Test:** `regressions/remote_removal_fails_unmount.py`.
