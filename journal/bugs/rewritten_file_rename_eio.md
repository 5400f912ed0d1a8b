# rename fails for a file that another node has rewritten

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** After a job was repeated on another node, `rename` of the intact file gives `EIO` on the node
that once lost it. A regression of [writeback_publishes_lost_data](writeback_publishes_lost_data.md).

**Cause.** Only a local `fsync` or truncation ends an unreported loss.

**Fix.** None. The inode does not distinguish a rewrite from an append or a `touch`, so a test of its times
would publish lost data again. `sync FILE` on that node ends the error.

**Cost.** None.

**Test.** `known_issues/rewritten_file_rename_eio.py`.
