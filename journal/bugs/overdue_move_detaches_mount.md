# A lookup of the old name detached the mounts below a directory whose move was overdue

**Found by:** A model that reviewed the documented limits. Another model reproduced it.

**Symptom:** A local call held the parent for 30 s while another node renamed a directory. A lookup of the old name then detached the mount below it, so later writes went to the covered directory.

**Cause:** A pin ends after 1 to 25 s, although its move continues. `fuse_dentry_revalidate` then got `ENOENT`, and keeps a dentry only after `EINTR` or `ENOMEM`.

**Fix:** Until the move ends, a lookup of one of its names that finds anything else gets `EINTR`, if a mount table has a mountpoint on this filesystem below such a name.
No right answer exists: the old entry is outdated, and a delayed `ENOENT` invalidates the dentry after its move.

**Regressions:** The first version gave that `EINTR` also while the pin was intact, so an exchange of two directories above mounts failed lookups without any fault
(`RemoteRenameMountTest.BothSurviveAnExchange`, 120 of 120 runs). It now needs a lifted pin, and a result that differs from the last reply for that name.
A tester (a model) also found that any mountpoint with the same component in its path caused it. Whole paths are now compared, except while an ancestor is itself
being moved, and for a mount whose parent is outside the root of a process (`regressions/names/unrelated_mount_gives_eintr.py`).

**Still open:** That `EINTR` is a false error, and `getcwd` is old or fails until the move ends. Mounts are still detached by a revalidation that arrives only after the move,
by the move of another directory onto the name, and once a move has failed.

**Cost:** By count: one read of each mount table for such a lookup.

**Test:** `regressions/names/overdue_move_detaches_mount.py`. `known_issues/names/overdue_move_keeps_old_getcwd.py` shows the old path.
