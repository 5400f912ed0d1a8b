# A file outside a tree stayed under its quota

**Found by:** An independent tester, a model.

**Symptom:** After its link in the tree was removed, the file still gave `EDQUOT`. After `quota delete`, `link` gave `EXDEV` for good.

**Cause:** The first `set` moves a file with any link in the tree to the project, and nothing moved it back. The inode does not name its remaining link.

**Fix:** If a write is refused, the file has one link and has lost another, it gets the project of the directory in which the kernel knows its name, and the write is repeated. A link or rename treats a project without a limit as that of its target. Until then, the file counts in the old tree.

**Cost:** One read of the directory's inode for each such refusal (by count).

**Test:** `tests/scenarios/regressions/space/deleted_quota_keeps_linked_file.py`.
