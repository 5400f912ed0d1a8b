# chown(path, -1, -1) kept the set-ID bits

**Found by:** An independent tester, a model.

**Symptom:** The mode stayed 6755.

**Cause:** The kernel sends a SETATTR without flags, as it does before some writes.

**Fix:** The daemon reads the system call of an empty SETATTR. For a `chown` it clears the bits, or refuses a
caller who is not the owner. Without a visible call, the request is from a `chown` if the node has no writable descriptor of the file.
Beside one, it also counts as that for the owner and for user ID 0, which at worst clears bits that a write could keep, or refuses it. For any other user it changes
nothing and succeeds, so such a `chown` lacks its `EPERM`. Refusing it would fail that user's `fallocate`, whose request is the same.

**Cost:** By count: one worker job per empty SETATTR.

**Test:** `tests/scenarios/regressions/permissions/chown_keeps_set_id.py`, `uninspectable_chown_ignores_set_id.py` and `former_group_grants_nothing.py`.
