# A removed file blocked the return to 1.2.0

**Found by.** An independent reviewer, a model.

**Symptom.** After a file with an unreported loss was removed, `upgrade node` to 1.2.0 was refused until a
remount.

**Cause.** The record of the loss outlived its file, and its section of the handover state is critical.

**Fix.** Before a handover, the daemon drops the records of the files that any node has removed, unless they
are open here.

**Cost.** One inode lock for each unreported loss, before the pause (counted).

**Test.** `regressions/removed_file_blocks_downgrade.py`.
