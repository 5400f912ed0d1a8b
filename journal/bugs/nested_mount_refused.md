# A volume could not be mounted on a directory of another

**Found by:** An independent tester, a model.

**Symptom:** `rollfs mount` reported that the previous mount was still in use, and named the outer volume's disk.

**Cause:** The search for a daemon to reuse fell back to the mount that contains the path, as commands do.

**Fix:** It asks only the daemon that was started for that mountpoint, and sends no device number.

**Cost:** None.

**Test:** `regressions/names/nested_mount_refused.py`.
