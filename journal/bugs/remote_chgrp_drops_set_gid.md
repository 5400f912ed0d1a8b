# fchmod of a directory dropped set-group-ID after a remote chgrp

**Found by:** An independent tester of clients and applications, a model.

**Symptom:** The owner's `fchmod(02775)` succeeded and set 0775.

**Cause:** `setattr_prepare` strips the bit by the group that the kernel has stored.

**Fix:** [Directories are refreshed](new_directory_owner_gets_eperm.md) before the `chgrp` returns. The limits of that fix apply here too.

**Cost:** That of the same fix.

**Test:** `tests/scenarios/regressions/remote_chgrp_drops_set_gid.py`.
