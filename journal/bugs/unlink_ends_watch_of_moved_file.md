# An `unlink` ends the watches of a file that another node has moved away

**Found by:** A model, as the rest of [an earlier bug](rmdir_hides_live_directory.md). Another model reproduced it.

**Symptom:** `inotify` reports `IN_DELETE_SELF` for a file that exists.

**Cause:** UNLINK carries only a name, which had another file by then. The kernel lowers the link count of the file from its lookup to 0, and `dentry_unlink_inode` ends its watches.

**Fix:** None was built. `ESTALE` for a mismatch, as for directories, would turn races that now succeed into errors for callers that cannot repeat, such as nfsd. Storing a link count
that is one too high before the reply needs no error, but the filesystem does not yet report which file it has removed.

**Test:** `known_issues/names/unlink_ends_watch_of_moved_file.py`.
