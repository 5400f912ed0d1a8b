# An empty chown cleared set-group-ID of another user's file

**Found by:** An independent reviewer of the fixes of permissions and file locks, a model.

**Symptom:** Mode 2600 became 600.

**Cause:** A regression of [another fix](chown_keeps_set_id.md), which required the owner only if the group
could execute.

**Fix:** It is required whenever the call would clear a bit.

**Cost:** None.

**Test:** `tests/scenarios/regressions/permissions/chown_by_other_user_clears_set_gid.py`.
