# A mounted subdirectory did not follow renames

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** `getcwd` returned the old path.

**Cause:** The mover started each lookup at a mount of the root.

**Fix:** It opens the new parent by its handle, through any mount. Without root, or if the kernel does not
know that parent, it still needs a mount of the root.

**Cost:** By count: one OPENDIR for each move, instead of the lookups of the ancestors.

**Test:** `regressions/subdirectory_mount_breaks_getcwd.py`.
