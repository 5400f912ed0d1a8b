# No increment lists a file that a scrub has restored (open)

**Found by:** An independent tester, a model.

**Symptom:** A backup could not read a file with a damaged inode, and exited with 23. A scrub restored the inode. The next increment succeeded, and the copy still lacked the file.

**Cause:** The restoration changes nothing in either snapshot. Neither does the end of a temporary read error.

**Fix:** The recipe now repeats the failed backup after a scrub, which covers both. The diff is unchanged, and no change of it was built.
Raising the data version at the restoration would stop a program that runs from the file, which is a likely reason for its inode to be cached. Only regular files have that version,
and a directory needs its whole tree listed. The change time cannot mark it, since every rename sets that. A mark of its own needs a new format.

**Cost:** None.

**Test:** `known_issues/repair/backup_omits_scrubbed_file.py`, an expected failure, which omits the repetition.

**A temporary read error:** `known_issues/repair/backup_omits_file_after_read_error.py` shows the same omission after a medium error that ends by itself.
