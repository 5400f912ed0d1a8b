# An inotify watch kept an orphan

**Found by:** An independent tester of names, a model.

**Symptom:** The file stayed allocated for the life of the watcher.

**Cause:** The kernel ends a watch only when it drops a dentry while the cached link count is 0.

**Fix:** An orphan's names get `FUSE_NOTIFY_DELETE`. Its identifier stays reserved meanwhile, so that the
notification cannot hit a new file. If the dentry was already gone, the
[monitor](rename_leaks_replaced_file.md) opens the file by handle and refetches its attributes. That needs
root, and does not reach a directory, which needed [another fix](watch_keeps_removed_directory.md).

**Cost:** None. The watcher now gets `IN_DELETE_SELF`.

**Test:** `regressions/orphan_leak_with_inotify_watch.py`, `InvalidationTest.Frees*`.
