# The `fsync` of a writer accepted the loss of another

**Found by:** An independent tester, a model.

**Symptom:** A job appended to a marked log and called `fsync`. Readers then got the log without five returned records, and without an error.

**Cause:** Every FSYNC of a user who may write the file counted as `sync FILE`.

**Fix:** Only a descriptor with the open flags of `sync` accepts a loss: `O_RDONLY`, or `O_WRONLY` with `O_NONBLOCK` and without `O_APPEND`. FSYNC carries no
flags, so `LossReports` lists such descriptors of marked files. A bit in the file handle would be wrong for the descriptors of 1.3.0, and the count of writers
would disable `sync FILE` beside an open log.

**Cost:** A descriptor that was opened before a live upgrade only reports the loss.

**Test:** `tests/scenarios/regressions/recovery/appender_fsync_accepts_other_loss.py`.
