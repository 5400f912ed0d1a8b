# The secret could not be rotated after a node had been back on 1.2.1

**Found by:** An independent tester, a model.

**Symptom:** `secret rotate` failed with `has not proven the new secret`, although all nodes had the same one.

**Cause:** Release 1.2.1 writes a rotation version of 0. The other nodes never lowered theirs, and the proof includes it.

**Fix:** A node accepts a stored version of 0 if the secret is the same and no rotation is under way.

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/rotation_stuck_after_downgrade.py`.
