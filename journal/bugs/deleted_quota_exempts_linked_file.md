# A hard-linked file kept the project of a deleted quota

**Found by:** An independent tester, a model.

**Symptom:** A new quota on the only tree with its links neither counted nor limited it.

**Cause:** The assignment left every file with several links in a third project, also in one without a limit.

**Fix:** Such a file joins the assigned tree.

By reading, one order remains: the tree of its remaining links gets its quota before the other one is deleted. The walk of the deletion does not reach the file, which stays unlimited until it is renamed or linked.

**Cost:** None.

**Test:** `regressions/space/deleted_quota_exempts_linked_file.py`.
