# A former owner truncated a file after `chown` had returned

**Found by:** An independent tester, a model.

**Symptom:** In about one round of five, the truncation took effect one round trip after another node's `chown`.

**Cause:** The daemon repeated the check under the lock of the inode, but decided before the wait for that lock whether
it had to.

**Fix:** It decides under the lock, by comparing the current permissions with those that the kernel had when the request
started. If they differ and the credentials are unknown, the kernel repeats the call. A touch was always checked.

A first version asked for that repetition after any change of the mode, which gave `ESTALE` in `uninspectable_group_member_refused.py`. Only a change of
the owners or the loss of a write bit counts.

**Cost:** By count: none for unchanged permissions. On a volume with ACLs, a truncation by path also loads the extended
attributes.

**Test:** `regressions/permissions/former_owner_truncates_after_chown.py`.
