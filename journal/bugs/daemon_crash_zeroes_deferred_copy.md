# A crash of the daemon left zeros in a copy that succeeded

**Found by:** An independent tester, a model.

**Symptom:** With `durability=close`, `cp` within the mount exited with 0 and left 1 MiB of zeros in 6 of 11 crashes. `fsync` confirmed them.

**Cause:** A copy records its progress after each chunk, and a repeated request resumes there. A deferred chunk was not durable, and only the reply would have
recorded that.

**Fix:** Each chunk of a copy commits (`WriteOptions::may_be_deferred`). Recording the loss before the first chunk would have been faster, but would fail a copy
that can succeed. No other request records progress between two changes.

**Cost:** One commit per MiB, as with `durability=write` (counted).

**Test:** `tests/scenarios/regressions/recovery/daemon_crash_zeroes_deferred_copy.py`.
