# A directory could not be renamed after its damaged file was moved out

**Found by:** The second reviewer of the FUSE fixes, a model.

**Symptom:** `EIO` from the rename of an empty directory. A regression of
[directory_rename_publishes_loss](directory_rename_publishes_loss.md).

**Cause:** The check followed the names in the inode table, which a rename on another node does not update.

**Fix:** It looks those names up before it fails. So a file that another node has renamed within the directory no
longer fails the rename either.

**Cost:** By count: one lookup per path component of each lost file below the directory.

**Test:** `tests/scenarios/regressions/mapping/moved_lost_file_blocks_rename.py`.
