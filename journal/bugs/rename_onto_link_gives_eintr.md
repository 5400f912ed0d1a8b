# A rename onto a hard link gives `EINTR`

**Found by:** An independent tester, a model.

**Symptom:** It does so without a signal, if any mountpoint has the name of that link.

**Cause:** The daemon refuses the revalidation, to keep a possible mount on its dentry.

**Fix:** Only a mountpoint on this filesystem counts. One with the same name in another directory of the volume still causes the error. The paths in the mount table
and in the inode table can differ during a move, and a wrong match would detach the mount.

**Cost:** None.

**Test:** `regressions/names/rename_onto_link_gives_eintr.py`. `known_issues/names/rename_beside_mountpoint_gives_eintr.py` shows the rest.
