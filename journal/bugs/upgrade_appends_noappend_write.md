# A live upgrade appended an io_uring write with `RWF_NOAPPEND`

**Found by:** An independent tester, a model.

**Symptom:** The write succeeded, but the file grew and the offset kept its old data.

**Cause:** As in [upgrade_fails_ring_write](upgrade_fails_ring_write.md). With `O_APPEND`, a possible append offset counted as an append.

**Fix:** The same. If the old daemon has passed no bounds, the write now fails with `EINTR` instead of being guessed.

**Cost:** During an upgrade from a release before 1.3.1, one uninspectable append that another node has overtaken can give `EINTR`.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_appends_noappend_write.py`, `tests/scenarios/regressions/upgrade/new_daemon_misplaces_ring_write.py`.
