# A moved mount did not follow renames

**Found by:** An independent tester of clients, a model.

**Symptom:** `getcwd` returned the old path, and a mount below it was detached.

**Cause:** The mover opened the mountpoint of the daemon's start.

**Fix:** If that no longer shows the root of the volume, it searches the mount table.

**Cost:** One `statx` for each move.

**Test:** `regressions/moved_mount_breaks_getcwd.py`.
