# A paused node flagged a file that another had rewritten

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** `rename` of an intact file gave `EIO` on a healthy node. A regression of
[remote_rename_publishes_loss](remote_rename_publishes_loss.md).

**Cause.** The time of the loss was when the daemon noticed the lapse, which a pause delays past the rewrite.

**Fix.** It is now the expiry of the last lease, also after a crash of the daemon. The comparison with the
modification time still depends on the clocks of the two nodes.

**Cost.** None.

**Test.** `regressions/paused_node_flags_rewritten_file.py`.
