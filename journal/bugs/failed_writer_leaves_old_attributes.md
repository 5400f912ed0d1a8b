# `stat` gives older attributes after a deferring writer's failure (open)

**Found by:** It was a known issue without a test. A tester (a model) reproduced it.

**Symptom:** With `durability=close`, an append and an `fchmod` had returned, and their node was killed. `stat` on another node succeeded with the former size and mode.

**Cause:** The write intent fails reads, but `stat` returns the last committed inode.

**Fix:** None has been built.

**Test:** `known_issues/data/failed_writer_leaves_old_attributes.py`, an expected failure.
