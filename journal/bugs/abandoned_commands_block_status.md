# Abandoned commands blocked `status` during a stall

**Found by:** An independent tester, a model.

**Symptom:** After 64 runs of `snapshot list` had timed out during a disk pause, `status`, `top` and the remedies for a stall no
longer answered.

**Cause:** A handler keeps its connection after its client has exited, and the server accepted 64.

**Fix:** It accepts 256, of which at most 192 may run commands that can wait for the volume. Further ones get `EBUSY`. Cancelling
the handlers was rejected, since a change must run to its end.

**Cost:** None.

**Test:** `regressions/recovery/abandoned_commands_block_status.py`, with 300 commands.
