# A new file inherited a default ACL that another node had removed

**Found by:** An independent tester of clients and applications, a model.

**Symptom:** A file appeared after the listing of `setfacl -R`, with the revoked entry.

**Cause:** A create read its parent before it waited for the index and the bucket.

**Fix:** It reads the parent under the index lock, which [a change of an ACL now needs](directory_changes_after_chmod.md).

**Cost:** That of the same fix.

**Test:** `tests/scenarios/regressions/permissions/create_inherits_revoked_acl.py`.
