# An untraced query of an ACL kept giving `ESTALE`

**Found by:** An independent tester of the fixes of permissions and names, a model.

**Symptom:** After one remote `chown`, `getxattr` failed until a `stat`.

**Cause:** A regression of [another fix](acl_with_old_group_admits.md). A query fetches no attributes, so the ownership
stayed unstored.

**Fix:** For an untraced caller, the daemon first refetches the permissions itself.

**Cost:** By count: one worker job and one GETATTR after such a change.

**Test:** `uninspectable_acl_query_estale`.
