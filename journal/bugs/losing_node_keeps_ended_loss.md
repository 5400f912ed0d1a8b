# A node kept a loss that another node had ended

**Found by:** An independent tester, a model.

**Symptom:** After a rewrite or `sync FILE` elsewhere, `fsync`, a seal and `rename` gave `EIO` on the node that had lost the data.

**Cause:** Its own list of losses was compared with the inode only before `rename` and `link`, and only for a truncation.

**Fix:** Once the inode shows the loss, the inode decides: FSYNC compares the list too, a reported loss counts as ended, and a seal and the withdrawal of an
intent heed only a loss that is not yet in the inode. The descriptors that were open still get their error.

The script of the tester lost the first write of each file, which is now durable on return. The scenario loses the second.

**Cost:** None.

**Test:** `tests/scenarios/regressions/recovery/losing_node_keeps_ended_loss.py`.
