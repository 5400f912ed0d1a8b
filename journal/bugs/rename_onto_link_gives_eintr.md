# A rename onto a hard link gives `EINTR`

**Found by:** An independent tester, a model.

**Symptom:** It does so without a signal, if any mountpoint has the name of that link.

**Cause:** The daemon refuses the revalidation, to keep a possible mount on its dentry.

**Fix:** Only a mountpoint with the same path in this filesystem counts. A first fix compared only the last component, because the paths in the mount table and in the inode table
can differ during a move, and a wrong mismatch would detach the mount. That comparison remains while an ancestor is pinned or has an outdated name, and for a mount whose parent is outside the root of a process.

**Cost:** None.

**Test:** `regressions/names/rename_onto_link_gives_eintr.py` and `rename_beside_mountpoint_gives_eintr.py`.
