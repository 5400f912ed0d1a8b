# An rsync increment keeps split symbolic links joined

**Found by:** An independent tester, a model.

**Symptom:** Two hard links of a symbolic link stay one file in the copy after one was replaced by a link with the same target. By
the same rule, so do those of a FIFO or a device.

**Cause:** rsync keeps an existing link with the right target, also with `--ignore-times`.

**Fix:** None yet. Its list cannot both remove and create a path, so the recipe needs a step that removes such paths first.

**Cost:** None.

**Test:** `known_issues/backup/rsync_keeps_split_symlink_joined.py`.
