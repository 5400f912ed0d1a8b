# A handle opened a removed file

**Found by:** An independent tester of clients, a model.

**Symptom:** 100 of 100 removed files were opened and written.

**Cause:** The kernel resolves the handle of a cached inode without a request.

**Fix:** On an exported mount, OPEN and OPENDIR give `ESTALE` for a file without a link or a local descriptor,
if the caller's stack shows a handle or nfsd. `O_PATH` sends no request, so it still finds the file until its
dentry is invalidated, after about 5 ms.

**Cost:** One read of the attributes for each open on an exported mount.

**Test:** `regressions/handle_opens_removed_file.py`.
