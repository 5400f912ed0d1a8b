# `fsck` ignored a destroyed backup superblock

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** It said nothing of it.

**Cause:** Only the repair read the backup, and replaced it silently.

**Fix:** The check warns, and the repair reports its replacement. A first version counted it as a problem, which failed
the sound volumes of release 0.1.0: they have no backup, and nothing tells them from one that has lost it.

**Cost:** One read.

**Test:** `fsck_ignores_backup_superblock`, which checks the report instead of the exit status for that reason.
