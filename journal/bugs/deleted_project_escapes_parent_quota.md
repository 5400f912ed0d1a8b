# The tree of a deleted quota escapes the quota above it (open)

**Found by** a tester, a model.

**Symptom.** `quota delete --project` succeeds while the inode of the quota's top directory is damaged. After the repair, the files below it count toward no limit.

**Cause.** The command treats a damaged directory as gone, and erases the limit without moving its files to the project above.

**Fix.** None yet, and none was tried. A refusal would also block the deletion of a quota whose directory has lost both its name and its inode, for which the option exists.

**Test.** `tests/scenarios/known_issues/repair/deleted_project_escapes_parent_quota.py`, an expected failure.
