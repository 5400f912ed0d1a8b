# `fsck` ignored a destroyed backup superblock

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** It called the volume clean.

**Cause.** Only the repair read the backup, and replaced it silently.

**Fix.** The check reports it as a problem, and the repair reports its replacement.

**Cost.** One read. A volume of release 0.1.0, which has no backup, fails the check until its first repair.

**Test.** The scenario `fsck_ignores_backup_superblock`.
