# sendfile returned zeros for a record that was being appended

**Found by:** The developer of the related fixes, a model.

**Symptom:** A follower on the appending node or on its write server got zeros, at worst for 1 record in 5.

**Cause:** Both drop their pages after they release the inode lock. A `stat` in between raised the cached size over
the old last page.

**Fix:** `store_size` also drops the pages before its STORE.

**Cost:** By count: a second invalidation if a page is read between the two.

**Test:** `tests/scenarios/regressions/sizes/sendfile_zeroes_appends.py`.
