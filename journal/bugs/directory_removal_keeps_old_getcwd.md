# A remote rename returned before `getcwd` followed, beside a local `rmdir` in the same parent

**Found by:** A model, as the rest of [an earlier bug](locked_parent_detaches_mount.md).

**Symptom:** `getcwd` gave the old path after the rename had returned.

**Cause:** To avoid a deadlock, the move released the renaming node as soon as an RMDIR held one of its parents. But an RMDIR waits for no other node's move, unless its own
directory is being moved too.

**Fix:** Any other RMDIR counts as a possible deadlock only once it has run for 0.5 s. The old path remains for a slower one, and beside a local rename of a directory.

**Cost:** A real cycle through an RMDIR lasts 0.5 s instead of 2 ms.

**Test:** `regressions/names/directory_removal_keeps_old_getcwd.py`.
