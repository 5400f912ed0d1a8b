# The removal of an ACL exposed other attributes

**Found by:** An independent reviewer of the fixes of permissions and file locks, a model.

**Symptom:** About 50 reads succeeded for 100 directories.

**Cause:** The [first fix](acl_removal_admits_group.md) took each `getxattr` for a query of the ACL.

**Fix:** The daemon reads the name in the call, and with root also recognizes its path walk.

**Cost:** By count: three more reads of the caller's state in that race.

**Test:** `tests/scenarios/regressions/permissions/acl_removal_exposes_xattr.py`.
