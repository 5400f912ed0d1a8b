# The online repair missed a lost link after one rename of the other link

**Found by** a tester, a model.

**Symptom.** 3 to 5 of 400 files did not get their lost name back, and the scrub succeeded. Their other link had moved into an intact bucket of the damaged directory.

**Cause.** The scan for [changed links](online_repair_leaves_file_nameless.md) preceded the count of the rebuilt directory. A link that moved there after that scan was counted twice, which hid the loss.

**Fix.** The scan follows the last counted name.

**Cost.** The files of a dropped bucket stay unnamed for one scan of the records longer, on a volume with hard links.

**Test.** `tests/scenarios/regressions/damage/online_repair_misses_link_after_one_rename.py`.
