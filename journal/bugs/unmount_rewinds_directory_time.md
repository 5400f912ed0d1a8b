# An unmount or a snapshot lost a reported time of a directory

**Found by:** A tester, a model.

**Symptom:** The writer of a scratch file died. Another node returned its time from `stat`, but a snapshot and the next mount had the older one.

**Cause:** A node stored the reported change of another only after 20 s.

**Fix:** An unmount stores all times that its node has reported. A snapshot, a freeze and a live upgrade store those whose writer has left the view or has joined again. Storing all there was rejected: 64 nodes would lock every scratch directory during the drain of a snapshot. So a snapshot can still lack the time of a writer that was upgraded live in the last 20 s.

**Cost:** An unmount locks the times of the scratch directories that its node has recently read.

**Test:** `regressions/names/unmount_rewinds_directory_time.py`.
