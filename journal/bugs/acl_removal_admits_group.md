# The removal of an ACL admitted the owning group

**Found by:** An independent tester, a model.

**Symptom:** During `setfacl -b` on another node, an excluded member of the group overwrote about 40 of 200
files.

**Cause:** `acl_permission_check` reads the mode, whose group bits are the mask, and then asks for the ACL.
After `ENODATA` it applied the old mask to the group. The daemon's own check also read the two separately.

**Fix:** `Filesystem::read_access_rules` returns both under one lock. If the kernel may have another mode, a
permission check gets the minimal ACL of the current mode, which an invalidation keeps from being cached. If
the owner or the group differs too, it gets `ESTALE`. Checking only each OPEN would have left directories
exposed. `getxattr` sends the same request and is recognized by its system call, so its own path walk is not
protected.

**Cost:** By count: one read in `/proc` and one GETATTR in that race. There, `getxattr` of an untraced caller
returns the minimal ACL instead of `ENODATA`.

**Test:** `tests/scenarios/regressions/permissions/acl_removal_admits_group.py` and `acl_removal_on_directory.py`.
