# A rejoining node refuses the new owner

**Found by:** An independent tester, a model.

**Symptom:** After another node's `chown`, the new owner's `fchmod` gives `EPERM`.

**Cause:** The kernel checks its cached owner before the node has refreshed it.

**Fix:** None. `fuse_do_setattr` calls `setattr_prepare` before it builds a request, and that compares the caller with the stored owner, whether or not the attributes
have expired. So the daemon can neither delay the call nor change its error. The options are:

| Option | Verdict |
|---|---|
| Mount without `default_permissions`, which makes the kernel skip the check | ACLs turn it on again, and the daemon could not check the groups of an uninspectable caller |
| The `chown` waits until each absent mount has stored the owner | A node that is cut off or has no daemon never does, and the stall is limited to 30 s |
| Hold the kernel's lock on every cached inode while the node has no lease | It takes a blocked thread per inode, and a crashed daemon holds none |

**Cost:** None.

**Test:** `known_issues/names/rejoining_node_refuses_new_owner.py`.
