# A stalled local call kept `getcwd` from following a rename

**Found by:** The manual listed it; an independent tester, a model, wrote the script.

**Symptom:** `getcwd` returned the old path after the rename, and then `ENOENT`.

**Cause:** The move needs the kernel's lock on the parent. The renaming node and the pin of the old name
waited only 1 s for it.

**Fix:** Both wait while a local request that may hold that lock is running, for up to 25 s. A node that is
itself renaming or removing a directory still lets the other rename return first, or both would deadlock.

**Cost:** The remote `rename`, and local paths through the parent, share the stall of that call.

**Test:** `regressions/remote_rename_breaks_getcwd.py`.
