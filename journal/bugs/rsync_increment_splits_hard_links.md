# An rsync increment split hard links

**Found by:** An independent tester, a model.

**Symptom:** An unchanged file in the top directory lost its link in a subdirectory.

**Cause:** rsync expands "." in its list to all entries of the top directory, and `--ignore-times` copies each file as a new
inode.

**Fix:** The list has all links of the files in the top directory. Omitting "." would need a second command in every backup
script.

**Cost:** By count: one read per entry of the top directory. A file there with a link elsewhere makes each diff search for it.

**Test:** `regressions/backup/rsync_increment_splits_hard_links.py` and `increments_equal_snapshots.py`.
