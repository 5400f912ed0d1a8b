# A remote chown of a file with an ACL gave ESTALE

**Found by:** An independent reviewer of the fixes of permissions and file locks, a model.

**Symptom:** Up to 58% of the calls failed.

**Cause:** A regression of [another fix](acl_removal_admits_group.md), which relied on the kernel's single
retry.

**Fix:** A permission check gets an uncached ACL with exactly the caller's current access. `ESTALE` remains if
the daemon lacks root or the caller's credentials, or if separate group entries grant the bits.

**Cost:** By count: two reads in `/proc` in that race.

**Test:** `tests/scenarios/regressions/permissions/remote_chown_gives_estale.py`.
