# No increment copied a file that had become readable again

**Found by:** An independent tester, a model.

**Symptom:** A backup could not read a file with a damaged inode, and exited with 23. A scrub restored the inode. The next increment succeeded, and the copy still lacked the file.
A medium error that ended by itself did the same. The new test also showed that a damaged inode in the top directory fails `snapshot diff`, after which the commands copied nothing.

**Cause:** The restoration changes nothing in either snapshot, and the documented commands did not record that the copy was incomplete.

**Fix:** The commands for rsync and restic keep a marker of the last run's success. Without it, or if the diff fails, they copy everything.

The diff is unchanged, since it cannot know what a backup has failed to read. Two cheaper ways were rejected. A comparison by size and time misses a new version that has kept both.
A list of the failed paths would have to be parsed from messages, and to follow later renames.

A tester, a model, found that the first version removed all symbolic links before the copy, also the last good ones of a damaged directory (`full_backup_deletes_only_symlink.py`).
It now removes only those with several hard links, and only after the copy has succeeded.

**Cost:** While a file stays unreadable, each backup is a full one.

**Test:** `regressions/backup/backup_omits_scrubbed_file.py` and `backup_omits_file_after_read_error.py`, which take the commands from the manual.
