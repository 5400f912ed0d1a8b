# A late exit makes a rewritten file unreadable

**Found by:** An independent tester, a model.

**Symptom:** A job on an evicted node exits with 0 after another node has rewritten and fsynced its file in place. Reads then give
`EIO` until `sync FILE`. 1.3.0 served the file.

**Cause:** [The report of an ignored loss](munmap_with_descriptor_loses_stores.md) marks the whole file for as long as its inode
has that loss, and no overwrite ends it. From reading.

**Fix:** None. The fix stays, since the old bug was a silent loss. The mark may be omitted only if each lost byte has been overwritten. But a write-back carries whole pages, and
does not show which bytes were stored: the retry sends the same requests as a job that has only changed other bytes of those pages. So neither a newer time nor the written
ranges can decide. A signal at the rejoin would come too late for a job that exits as soon as its node resumes. Neither was built.

**Cost:** None.

**Test:** `known_issues/data/late_exit_blocks_rewritten_file.py`.
