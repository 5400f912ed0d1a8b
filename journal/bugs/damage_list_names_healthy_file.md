# The damage list named an intact file

**Found by** an independent tester, a model.

**Symptom.** After the rename of a directory, or a restore by rename, the listed path was that of another file.

**Cause.** A path was searched again only after a change of the inode, and stayed if that search failed.

**Fix.** Each refresh resolves the stored paths, and searches for or clears those that lead elsewhere.

**Cost.** One lookup per component of each listed path, in each `status`.

**Test.** `tests/scenarios/regressions/damage/damage_list_names_healthy_file.py`.
