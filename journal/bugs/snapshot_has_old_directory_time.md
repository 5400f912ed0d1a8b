# A snapshot had an old time for a directory of scratch files

**Found by:** An independent tester, a model.

**Symptom:** The time was 3.4 s older than every node had reported, and a diff to the next snapshot of the idle volume listed the
directory.

**Cause:** The times of scratch changes are stored 5 to 10 s after the last one, and the drain of a snapshot omitted them.

**Fix:** The drain publishes them, as a freeze does. Scratch changes between the drain and the hold still reach only the next
snapshot.

**Cost:** By count: each snapshot takes the times lock of each directory with recent scratch files in EX, once for each node whose
time is the newest that it knows.

**Test:** `regressions/backup/snapshot_has_old_directory_time.py`.
