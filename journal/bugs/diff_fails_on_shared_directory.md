# `snapshot diff` failed once several nodes had filled a new directory

**Found by:** An independent tester, a model.

**Symptom:** The command waited for 30 s and failed with "has no copy for snapshot", for every older snapshot.

**Cause:** An early split wrote its empty buckets with epoch 0. Their first change thus listed them for snapshots from before
their directory, which the diff then read.

**Fix:** These buckets get the current epoch. For those that 1.3.0 has stored, the diff skips a directory whose chain of copies
ends after the old snapshot. Any other absent or unreadable record leads to the full comparison. The existing `is_directory()` was
rejected for that test: it takes a read error for an absent directory, which would silently shorten the diff. A link to a freed
copy proves no absence either, so it still waits 30 s before the full comparison.

**Cost:** By count: one more read per directory with a changed bucket.

**Test:** `regressions/backup/diff_fails_on_shared_directory.py`, `diff_fails_on_stored_buckets.py` and
`SnapshotDiffTest.ComparesAllRecordsIfAListedOneIsNotInTheOldSnapshot`.
