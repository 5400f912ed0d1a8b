# Root of a user namespace lost the set-group-ID bit

**Found by:** An independent tester, a model.

**Symptom:** Its `chown` of a file of mode 2664, or its write to one, cleared the bit. ext4 keeps it.

**Cause:** The daemon required `CAP_FSETID` in the initial namespace. Without group execute permission, Linux accepts it
in any namespace that maps the file's owners.

**Fix:** `Caller::may_keep_set_group_id` applies that rule.

**Cost:** None.

**Test:** `regressions/permissions/namespace_root_loses_set_gid.py`.
