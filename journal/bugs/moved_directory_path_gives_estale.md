# A path through a moved directory gives `ESTALE`

**Found by:** An independent tester, a model.

**Symptom:** It does so after a remote move, while a local `rename` runs.

**Cause:** The lookup only tries the locks that the `rename` holds.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/names/moved_directory_path_gives_estale.py`.
