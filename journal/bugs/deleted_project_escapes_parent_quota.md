# The tree of a deleted quota escaped the quota above it

**Found by** a tester, a model.

**Symptom.** `quota delete --project` succeeded while the inode of the quota's top directory was damaged. After the repair, the files below it counted toward no limit.

**Cause.** The command treated a damaged directory as gone, and erased the limit without moving its files to the project above.

**Fix.** It fails, and names the repair.

**Cost.** The quota of a directory that has lost both its name and its inode can be deleted only after `fsck --repair`, since the online repair does not find it.

**Test.** `tests/scenarios/regressions/damage/deleted_project_escapes_parent_quota.py`.
