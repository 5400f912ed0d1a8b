# An untraced `bind` gives `ESTALE` after a change of permissions

**Found by:** An independent tester of the fixes of permissions and names, a model.

**Symptom:** The first change of a name after a `chgrp` or `setfacl` of its directory fails if it is a `bind` by a
member of the group.

**Cause:** A regression of the [check of name changes](directory_changes_after_chmod.md), which answers `ESTALE` for
unknown credentials so that the kernel checks again. `unix_bind_bsd()` does not repeat.

**Fix:** Not built. Accepting the kernel's check would reopen that hole for sockets, and a LOOKUP of an untraced caller
cannot be matched with its MKNOD to prove the check current. The old bug was worse.

**Cost:** None.

**Test:** `uninspectable_bind_gives_estale`, an expected failure.
