# A rejoin did not flag a file with lost data

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** Another node renamed it after a second crash, or if its modification time was in the future.

**Cause.** The recovery did not queue [unflagged losses](remote_rename_publishes_loss.md) again, and a program can set that time.

**Fix.** It queues them. A file counts as rewritten only if its change time is later than the loss too.

**Cost.** None.

**Test.** `regressions/rejoin_omits_loss_flag.py`.
