# An undone `rmdir` hid a directory

**Found by:** An independent tester of histories, a model.

**Symptom:** After a rejoin, the directory listed as empty on that node.

**Cause:** RMDIR returned before its commit, and the kernel never clears `S_DEAD`.

**Fix:** The removal or replacement of a directory commits before it returns, also with `-o writeback`. A node
that has deleted the dentry for another node's undone removal gives the directory a new inode.

**Cost:** One commit for each `rmdir`.

**Test:** `regressions/undone_rmdir_hides_directory.py`.
