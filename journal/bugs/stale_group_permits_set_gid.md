# An owner gained a foreign group after a remote chgrp

**Found by:** An independent tester of clients and connectors, a model.

**Symptom:** `fchmod` and a new ACL kept set-group-ID, and `fchown` restored a group that the caller was not
in.

**Cause:** The kernel checks the group that it has stored, and the daemon repeated only the check of the
owner.

**Fix:** `OwnerChecker` applies the kernel's rules to the current group, under the inode lock.

**Cost:** By count: one read in `/proc` for such a call.

**Test:** `tests/scenarios/regressions/permissions/stale_group_permits_set_gid.py` and `former_group_grants_nothing.py`.
