# An open, unlinked file did not count after the conversion

**Found by:** An independent tester, a model.

**Symptom:** `quota get` showed 0 bytes for a scratch file of 20 MiB until its next write.

**Cause:** The conversion reached files only through their names, and only converted inodes are charged.

**Fix:** A second scan of the records converts every inode that is still in format 1.

**Cost:** The conversion reads the used records twice, in batches of 1 MiB.

**Test:** `tests/scenarios/regressions/space/converted_volume_omits_orphans.py`.
