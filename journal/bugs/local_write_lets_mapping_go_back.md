# A mapping showed older data than a read during a local write

**Found by:** An independent tester, a model.

**Symptom:** On one node, `pread` returned the value of a running `pwrite`, and the next load from a shared mapping returned the previous one.

**Cause:** The write invalidated the pages after its commit, when reads already returned the new data.

**Fix:** `FileData::prepare_data_change` drops the clean pages of its own kernel under the inode lock, which page READs wait for. Writes, copies, forwarded
writes, truncations and `fallocate` all pass it. Stores do not, and dirty pages are left alone, because their write-back needs that lock.

**Cost:** A change of a file with cached pages holds the lock during one invalidation, which used to follow it (counted). Other files are unaffected.

**Test:** `tests/scenarios/regressions/mapping/local_write_lets_mapping_go_back.py`.
