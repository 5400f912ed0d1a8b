# A store passes a freeze after a lease expiry

**Found by:** An independent tester, a model.

**Symptom:** After a pause of the disk or the node for 12 to 14 s, a held store and its `msync` succeed during the freeze, and so
does `thaw`. 1.3.0 held no store at all.

**Cause:** Not traced.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/backup/rejoin_lets_store_pass_freeze.py`.
