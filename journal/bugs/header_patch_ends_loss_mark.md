# A rewritten header hid the loss of the body

**Found by:** An independent tester, a model.

**Symptom:** A job lost the 64 KiB after its header of 44 bytes. Another job overwrote that header, and the file could be read and renamed without an error. No
release had this bug.

**Cause:** The first [fix for overwrites](rewrite_in_place_keeps_loss_mark.md), in 774fda3d and 92e97f35, ended the mark at the committed size. The lost data
lies beyond that size.

**Fix:** No write ends a mark. Requiring a write beyond the committed size would have passed both scenarios, but a header can be larger than the first write of
its file.

**Cost:** A job that overwrites a marked file without `O_TRUNC` fails at `close`.

**Test:** `tests/scenarios/regressions/recovery/header_patch_ends_loss_mark.py`.

**Expected failure:** `known_issues/data/overwrite_of_lost_file_fails_close.py` shows that cost. The disk has the same content whether the failed node had deferred one more byte or
a GiB, so no overwrite is known to cover the loss. That would need an upper bound in the write intent, which is a new disk format.
