# A link of a destroyed snapshot stayed readable

**Found by:** An independent tester, a model.

**Symptom:** `readlinkat` on an `O_PATH` descriptor returned the target 15 s after the destruction.

**Cause:** The kernel caches the target as a page, and only a page READ made the daemon drop the pages of an inode.

**Fix:** A READLINK in a snapshot does so too.

**Cost:** By count: one invalidation per cached link of a destroyed snapshot.

**Test:** `regressions/backup/destroyed_snapshot_keeps_symlink.py`.
