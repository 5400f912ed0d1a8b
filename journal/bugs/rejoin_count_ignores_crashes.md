# `rejoin_count` stayed at 1 while a daemon kept crashing

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** After three crashes, `rollfs_rejoins_total` was 1, so the packaged alert did not fire.

**Cause:** Each new daemon counted from 0.

**Fix:** The recovery memory holds the count (layout 4).

**Cost:** None.

**Test:** `rejoin_count_ignores_crashes`.
