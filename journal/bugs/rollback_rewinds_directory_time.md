# A rollback set the time of a directory back

**Found by:** An independent tester, a model.

**Symptom:** About 75 s after a rollback, an unchanged directory had a time from before its last scratch
files.

**Cause:** Those times were only in memory. Under protocol 1.1 no node stored them before they expired.

**Fix:** Each node stores its own and its reported times when it prepares the rollback. Under protocol 1.1 it
also stores a time that it has reported, 20 s after the change.

**Cost:** By count: one update of the times record for each such directory.

**Test:** `regressions/rollback_rewinds_directory_time.py`.
