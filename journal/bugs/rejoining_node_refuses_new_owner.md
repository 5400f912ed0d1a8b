# A rejoining node refuses the new owner

**Found by:** An independent tester, a model.

**Symptom:** After another node's `chown`, the new owner's `fchmod` gives `EPERM`.

**Cause:** The kernel checks its cached owner before the node has refreshed it.

**Fix:** None yet.

**Cost:** None.

**Test:** `known_issues/names/rejoining_node_refuses_new_owner.py`.
