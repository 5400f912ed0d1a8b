# fchmod of a directory dropped set-group-ID after a remote chgrp

**Found by:** An independent tester of clients and applications, a model.

**Symptom:** The owner's `fchmod(02775)` succeeded and set 0775.

**Cause:** `setattr_prepare` strips the bit by the group that the kernel has stored.

**Fix:** [An attempt](new_directory_owner_gets_eperm.md) failed and was removed.

**Cost:** None.

**Test:** `remote_chgrp_drops_set_gid`, an expected failure.
