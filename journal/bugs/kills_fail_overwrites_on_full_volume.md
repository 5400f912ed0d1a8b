# Kills make overwrites fail on a full volume

**Found by:** An independent tester, a model.

**Symptom:** After a few kills on a small volume, overwrites give `ENOSPC`.

**Cause:** The quarantine withholds the reserve that they borrow.

**Fix:** None yet. Since a failure withholds less, about half of the runs pass.

**Cost:** None.

**Test:** `known_issues/recovery/kills_fail_overwrites_on_full_volume.py`.
