# After a live upgrade, another node executed a program that was still open for writing

**Found by:** An independent tester, a model.

**Symptom:** As in the title.

**Cause:** `has_use_against_mode` returned false for an inode that is not cached, and a successor holds its locks with an empty cache. The node lowered the inode lock without watching it.

**Fix:** Any exclusive use of an uncached inode counts.

**Cost:** By count, at most one watch lock and one execution lock for each such open file.

**Test:** `tests/scenarios/regressions/upgrade/upgrade_loses_etxtbsy.py`.
