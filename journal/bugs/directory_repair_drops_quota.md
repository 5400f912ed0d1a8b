# A recreated directory left its quota

**Found by** an independent tester, a model.

**Symptom.** 8 MiB could be written under a limit of 1 MiB, and a link within the directory gave `EXDEV`.

**Cause.** Both repairs gave the new inode project 0.

**Fix.** It gets the project of the limit that names it, or else that of its parent. The seal policy is not inherited: the parent may have got it later, and a wrong seal cannot be undone.
The online repair cannot know the former owner, so it asks for `quota check --repair`.

**Cost.** One read of the limits and of the parent.

**Test.** `tests/scenarios/regressions/damage/directory_repair_drops_quota.py`.
