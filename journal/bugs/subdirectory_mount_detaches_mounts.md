# With only a subdirectory mounted, a remote rename detached mounts

**Found by:** An independent reviewer of [the earlier fix](subdirectory_mount_breaks_getcwd.md), a model.

**Symptom:** `getcwd` kept the old path, and a lookup of that detached the mounts below it.

**Cause:** Without a handle for the new parent, the mover needed a mount of the root. Handles were opened
through the first mount, even if that was a file.

**Fix:** The lookup starts at any mount of an ancestor, or else at the handle of the root, which had the wrong
generation. Handles are opened through a mounted directory.

**Cost:** None.

**Test:** `regressions/subdirectory_mount_detaches_mounts.py`.
