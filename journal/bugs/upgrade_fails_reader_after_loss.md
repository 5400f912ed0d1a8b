# An old reader got EIO for a rewritten file

**Found by:** A tester (a model), who reviewed [the check of reads](read_after_lost_stores.md), which caused it.

**Symptom:** A job lost stores and ended, and its file was truncated and rewritten. An older `O_RDONLY` descriptor on that node gave `EIO` for good if the job had died of `SIGBUS`, or after a live upgrade.

**Cause:** The count of unnotified writers fell only for a writer whose descriptor had got the error, and neither the handover nor the recovery memory has it.

**Fix:** At a count of 0, the inode leaves the set of those with lost mappings, which both have. It also leaves it at a read, if no `O_RDWR` descriptor is open and the loss has been
truncated away or reported.

**Cost:** One look at the inode for each such read. After another process's `fsync` has reported the loss, a job that has unmapped the file and kept only an `O_RDONLY` descriptor reads the accepted content. Its `close` still fails.

**Test:** `regressions/mapping/upgrade_fails_reader_after_loss.py`.
