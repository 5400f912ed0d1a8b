# The upgrade from 1.3.0 failed io_uring appends to shared logs

**Found by:** An independent tester, a model.

**Symptom:** About one append for each log gave `EINTR`.

**Cause:** The first fix of [upgrade_appends_noappend_write](upgrade_appends_noappend_write.md) refused every untraceable `O_APPEND` write that was not at the end, if the old daemon had passed no bounds.

**Fix:** That applies only to a file that no other node uses. On a shared one the write appends, as in 1.3.0.

**Cost:** See [old_release_appends_shared_noappend_write](old_release_appends_shared_noappend_write.md).

**Test:** `tests/scenarios/regressions/upgrade/upgrade_interrupts_ring_append.py`.
