# chown(path, -1, -1) kept the set-ID bits

**Found by:** An independent tester, a model.

**Symptom:** The mode stayed 6755.

**Cause:** The kernel sends a SETATTR without flags, as it does before some writes.

**Fix:** The daemon reads the system call of an empty SETATTR. For a `chown` it clears the bits, or refuses a
caller who is not the owner. An untraced or 32-bit caller still keeps them.

**Cost:** By count: one worker job per empty SETATTR.

**Test:** `tests/scenarios/regressions/permissions/chown_keeps_set_id.py` and `former_group_grants_nothing.py`.
