# After `rollfs tune`, the original mount command could not reuse the daemon

**Found by:** An independent tester, a model.

**Symptom:** While a container kept the filesystem, the line of `fstab` failed after `umount`.

**Cause:** The reuse compared the option strings, and `tune` rewrites the daemon's.

**Fix:** Only the options that `tune` cannot change must agree. The others are set to those of the new command before
the mount, also for the containers.

**Cost:** One control request.

**Test:** `regressions/names/tune_prevents_mount_reuse.py`.
