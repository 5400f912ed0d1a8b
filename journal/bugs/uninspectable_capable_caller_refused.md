# cp -p failed for a capable caller outside the PID namespace

**Found by:** An independent reviewer of the fixes of permissions and file locks, a model.

**Symptom:** `fchmod` after the caller's own `fchown` gave `EPERM`.

**Cause:** A regression of [another fix](former_owner_outside_pid_namespace.md), which distrusted the kernel
after any change.

**Fix:** Its check stands while only local SETATTR replies have changed the owner or the group.

**Cost:** None. The refusal remains after another node's `chown`, a live upgrade or a crash.

**Test:** `tests/scenarios/regressions/permissions/uninspectable_capable_caller_refused.py`.
