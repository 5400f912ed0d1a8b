# A file that was rewritten before the rejoin gives EIO

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** `rename` of an intact file fails on the node that had lost its writes.

**Cause.** Only the truncation of a [flagged file](rewritten_file_rename_eio.md) leaves a trace in the inode.

**Fix.** Partial. A truncation after another node's `fsync` now counts. One before the rejoin would need a counter
of truncations in every inode, which was not built. `sync FILE` ends the error.

**Cost.** None.

**Test.** `known_issues/rewrite_keeps_local_loss.py`.
