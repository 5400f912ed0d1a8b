# A removed directory was never freed

**Found by:** An independent tester of clients, a model.

**Symptom:** 20 of 20 directories stayed orphans.

**Cause:** The dentry of a file that another node had moved kept its old parent in the kernel. A negative
dentry does the same.

**Fix:** The [monitor](rename_leaks_replaced_file.md) releases the closed entries of an orphan, and a negative
LOOKUP in one is invalidated. An open file
[still keeps it](moved_file_keeps_old_parent.md).

**Cost:** One scan of the inode table every 3 s while a removed directory is in use.

**Test:** `regressions/removed_directory_never_freed.py`.
