# rename fails for a file that another node has rewritten

**Found by.** An independent reviewer of the fixes for stores, a model.

**Symptom.** After a job was repeated on another node, `rename` of the intact file gives `EIO` on the node
that once lost it. A regression of [writeback_publishes_lost_data](writeback_publishes_lost_data.md).

**Cause.** Only a local `fsync` or truncation ends an unreported loss.

**Fix.** A truncation to size 0 turns the [flag of the loss](remote_rename_publishes_loss.md) into a second
flag, on which the first node drops its own record. The absence of the first flag would not do, since older
releases drop it at any change.

Open: a rewrite before the rejoin, or by an older release, cannot be told from an append. `sync FILE` on the
first node ends the error.

**Cost.** The lock value of such a file is incomplete, which costs a read when its lock moves (counted).

**Test.** `regressions/rewritten_file_rename_eio.py`, `known_issues/rewrite_keeps_local_loss.py`.
