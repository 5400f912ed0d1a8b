# A rejoin marks a file that `cp -p` has rewritten as lost

**Found by:** An independent tester of the late corrections, a model.

**Symptom:** Its `rename` on a healthy node gives `EIO`.

**Cause:** The rejoining node recognizes a rewrite by the times, and `cp -p` leaves those of a
[`chmod`](chmod_suppresses_loss_flag.md).

**Fix:** Not built. It needs a record of the last truncation, and the false error is the safer side.

**Cost:** None.

**Test:** `rerun_with_old_time_flagged`, an expected failure.
