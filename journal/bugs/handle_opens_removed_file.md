# A handle opened a removed file

**Found by:** An independent tester of clients, a model.

**Symptom:** 100 of 100 removed files were opened and written.

**Cause:** The kernel resolves the handle of a cached inode without a request.

**Fix:** On an exported mount, OPEN and OPENDIR give `ESTALE` for a file without a link or a local descriptor,
if the caller's stack shows a handle or nfsd. `O_PATH` sends no request, so such a mount prunes an unused inode before it releases
the lock that a removal needs. One that was in use at that release is still found until its dentry is invalidated, after about 5 ms:
its removal reaches this node only as a notice for which nobody waits.

**Cost:** One read of the attributes for each open on an exported mount. There, the release of such a lock also takes a worker thread,
and the next use of that inode a LOOKUP.

**Test:** `regressions/names/handle_opens_removed_file.py`, `path_handle_opens_removed_file.py` and `path_handle_opens_removed_directory.py`.
`known_issues/names/path_handle_opens_changed_file.py` shows the rest.
