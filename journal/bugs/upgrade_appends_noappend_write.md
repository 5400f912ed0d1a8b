# A live upgrade appended an io_uring write with `RWF_NOAPPEND`

**Found by:** An independent tester, a model.

**Symptom:** The write succeeded, but the file grew and the offset kept its old data.

**Cause:** As in [upgrade_fails_ring_write](upgrade_fails_ring_write.md). With `O_APPEND`, a possible append offset counted as an append.

**Fix:** The same. If the old daemon has passed no bounds, the write fails with `EINTR`, unless another node uses the file.

**Cost:** None. For a shared file, see [old_release_appends_shared_noappend_write](old_release_appends_shared_noappend_write.md).

**Test:** `tests/scenarios/regressions/upgrade/upgrade_appends_noappend_write.py`, `tests/scenarios/regressions/upgrade/new_daemon_misplaces_ring_write.py`.
