# `link` gave `ENOENT` for an existing file

**Found by:** An independent tester of applications, a model.

**Symptom:** 3 of 97 calls failed.

**Cause:** `fuse_entry_unlinked` decrements the cached link count, even if a reply has already stored the new
one. `vfs_link` refuses a count of 0 without a request.

**Fix:** A LOOKUP or GETATTR reply for a file that keeps a link waits until the unlinking thread has processed
its reply. The next LOOKUP also waits until `PermissionRefresher` has seen a cached count above 0, which needs
root. A `link` that has finished its lookup can still fail if a concurrent local `unlink` decrements an
outdated count of 1.

**Cost:** By count: one OPENDIR and one GETATTR at the first lookup after the removal of one of several links.

**Test:** `regressions/link_of_existing_file_enoent.py`.
