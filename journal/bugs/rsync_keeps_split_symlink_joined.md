# An rsync increment keeps split symbolic links joined

**Found by:** An independent tester, a model.

**Symptom:** Two hard links of a symbolic link stay one file in the copy after one was replaced by a link with the same target. By
the same rule, so do those of a FIFO or a device.

**Cause:** rsync keeps an existing link with the right target, also with `--ignore-times`.

**Fix:** Its list cannot both remove and create a path, so `snapshot diff --obsolete-list` writes a second one, which the recipe removes first. It also has each directory that a file has replaced.
A filter in the shell was rejected: it could remove a path through a symbolic link of the copy that the increment replaces by a directory.

**Cost:** One more step in the recipe. The earlier recipe works as before, with this bug.

**Test:** `regressions/backup/rsync_keeps_split_symlink_joined.py`, and `increments_equal_snapshots.py` for ten random increments.
