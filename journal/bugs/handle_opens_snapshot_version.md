# A file handle opens the version in a snapshot

**Found by:** An independent tester, a model.

**Symptom:** Without `-o export`, the handle of a removed file opens its version below `.snapshots`.

**Cause:** Such a handle is a reused index and the generation, which both versions share. From reading.

**Fix:** None yet. Another generation for the inodes of snapshots would make the kernel mark the open ones as bad in a live
upgrade, and separate indexes for each snapshot would run out.

**Cost:** None.

**Test:** `known_issues/backup/handle_opens_snapshot_version.py`.
