# A remote chmod refused a group member outside the PID namespace

**Found by:** An independent reviewer of the fixes of permissions and file locks, a model.

**Symptom:** Up to 12% of the calls gave `ESTALE` or `EACCES`.

**Cause:** A regression of [another fix](former_owner_outside_pid_namespace.md), which distrusted the kernel
after any change.

**Fix:** Its check stands unless the owner, the group or a requested bit has changed.

**Cost:** None.

**Test:** `tests/scenarios/regressions/permissions/uninspectable_group_member_refused.py`.
