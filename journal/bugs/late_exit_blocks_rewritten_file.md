# A late exit makes a rewritten file unreadable

**Found by:** An independent tester, a model.

**Symptom:** A job on an evicted node exits with 0 after another node has rewritten and fsynced its file in place. Reads then give
`EIO` until `sync FILE`. 1.3.0 served the file.

**Cause:** [The report of an ignored loss](munmap_with_descriptor_loses_stores.md) marks the whole file for as long as its inode
has that loss, and no overwrite ends it. From reading.

**Fix:** None yet. The fix stays, since the old bug was a silent loss.

**Cost:** None.

**Test:** `known_issues/data/late_exit_blocks_rewritten_file.py`.
