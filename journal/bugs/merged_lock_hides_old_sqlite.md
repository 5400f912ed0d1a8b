# A merged lock hid an SQLite connection on 1.1.1

**Found by:** The second reviewer of the FUSE fixes, a model.

**Symptom:** 9 to 17 of 404 committed rows were lost. A gap in the fix of
[mixed_release_sqlite_loss](mixed_release_sqlite_loss.md).

**Cause:** The check required a lock on exactly byte 128, which merges with the read marks before it.

**Fix:** It accepts each shared lock that starts at byte 120 or later and ends at byte 128.

**Cost:** The writer on the new node gets `ENOLCK`, as in that fix.

**Test:** `tests/scenarios/regressions/locks/merged_lock_hides_old_sqlite.py`.
