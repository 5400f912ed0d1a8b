# Kills make overwrites fail on a full volume

**Found by:** An independent tester, a model.

**Symptom:** After a few kills on a small volume, overwrites give `ENOSPC`.

**Cause:** The quarantine withholds the reserve that they borrow.

**Fix:** None. Since a failure withholds less, about half of the runs pass. An atomic overwrite writes its size to blocks that no file has, and a kill makes
those unusable for an hour, whether they are borrowed or the original ones. So 8 kills in writes of 1 MiB need 8 MiB, and this volume reserves 2.5. Smaller steps would tear the write in a crash. A
commit of each 64 KiB that is in flight would take 16 times as many kills, at about 60 more round trips per MiB; that was not built. No finite reserve covers every number of kills.

**Cost:** None.

**Test:** `known_issues/recovery/kills_fail_overwrites_on_full_volume.py`.
