# `fsync` of a directory did not cover another node's creates and unlinks

**Found by:** An independent tester of histories, a model.

**Symptom:** After a successful `fsync` on one node and a kill of the writer, a created name was missing and an unlinked one was back.

**Cause:** `fsync` took only the inode lock. Entries are under the index, bucket and name locks, so their writer did not commit.

**Fix:** FSYNCDIR first takes the locks of all entries in PR, for which a `writeback` node commits. Other nodes
[commit before they reply](failure_undoes_chmod.md).

**Cost:** The locks of one listing per `fsync` of a directory, with every bucket of a shared one (counted, not measured).

**Test:** `tests/scenarios/regressions/names/remote_directory_fsync_loses_names.py`, with and without `writeback`.
