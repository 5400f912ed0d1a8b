# The upgrade from 1.3.0 appended an io_uring write with `RWF_NOAPPEND` to a shared file

**Found by:** The developer, a model.

**Symptom:** The write that waited during the pause succeeded, but went to the end of a file that another node uses.

**Cause:** See [old_release_fails_shared_ring_write](old_release_fails_shared_ring_write.md).

**Fix:** That of [ring_noappend_write_is_appended](ring_noappend_write_is_appended.md), with its limits: the write gives `EINTR` and changes nothing. Refusing every untraceable write had [failed ordinary appends](upgrade_interrupts_ring_append.md).

**Cost:** None.

**Test:** `regressions/upgrade/old_release_appends_shared_noappend_write.py`.
