# A hard link gives `ESTALE` through an overlay

**Found by:** An independent tester, a model.

**Symptom:** It does so after the removal of the file's first name.

**Cause:** Not traced.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/names/overlay_hard_link_estale.py`.
