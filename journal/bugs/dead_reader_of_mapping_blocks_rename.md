# A dead node's clean pages make rename give EIO

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** A node dies after only loading from a writable mapping: `rename` of the file gives `EIO`.

**Cause:** A store sends no request, so each page of a writable mapping counts as written.

**Fix:** None is possible without a silent loss. `fuse_page_mkwrite` sends no request, so the disk has the same state whether the node has loaded, or has stored just before its failure.
An intent that waits for the first write-back comes too late for a node that has lost its disk path: that was [rename_before_rejoin_publishes_loss](rename_before_rejoin_publishes_loss.md).
Only the mapping's descriptor shows that no store can happen, so `O_RDONLY` avoids the error.

**Test:** `tests/scenarios/known_issues/records/dead_reader_of_mapping_blocks_rename.py`, an expected failure.
