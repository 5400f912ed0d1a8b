# After a live upgrade, the daemon took each cached size for 0

**Found by:** An independent tester, a model.

**Symptom:** `RWF_NOAPPEND` at offset 0 appended, and a remote truncation did not lower the size.

**Cause:** The bounds of `CachedSize` are not handed over, and defaulted to 0.

**Fix:** They default to unknown, also after a crash of the daemon. The restoration of the open files narrows them.

**Cost:** See [upgrade_drops_watch_guard](upgrade_drops_watch_guard.md).

**Test:** `tests/scenarios/regressions/upgrade/upgrade_forgets_cached_size.py`.
