# A new process was denied for the lost lock of an earlier one

**Found by:** Listed among the open faults of 1.3.0. A model reproduced it with `clone3`, also on a kernel with RESEND.

**Symptom:** Every change of the new process gave `EIO`.

**Cause:** The recovery memory named a denied process only by its identifier, which was reused between a crash of the daemon and its restart.

**Fix:** The entry also has the start time. A replaced process counts as denied only until its queued forks have been read.

**Cost:** One read in `/proc` for each denied process.

**Test:** `regressions/locks/reused_process_id_denied.py`.
