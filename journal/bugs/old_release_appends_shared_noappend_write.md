# The upgrade from 1.3.0 appends an io_uring write with `RWF_NOAPPEND` to a shared file

**Found by:** The developer, a model.

**Symptom:** The write that waits during the pause succeeds, but goes to the end of a file that another node uses.

**Cause:** See [old_release_fails_shared_ring_write](old_release_fails_shared_ring_write.md).

**Fix:** None. Refusing such writes was tried, and failed ordinary appends: [upgrade_interrupts_ring_append](upgrade_interrupts_ring_append.md).

**Cost:** None.

**Test:** `tests/scenarios/known_issues/upgrade/old_release_appends_shared_noappend_write.py`.
