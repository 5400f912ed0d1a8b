# A change of an ACL refused a user whom both versions admit

**Found by:** An independent tester of clients and connectors, a model.

**Symptom:** 32% to 64% of the opens failed with `EACCES`.

**Cause:** The kernel combined the old mode with the absence of an ACL.

**Fix:** That of [acl_removal_admits_group](acl_removal_admits_group.md).

**Cost:** None of its own.

**Test:** `tests/scenarios/regressions/permissions/acl_change_refuses_reader.py`.
