# Any `rmdir` let a remote rename return before `getcwd` followed

**Found by:** An independent tester of the core, a model.

**Symptom:** `getcwd` had the old path after up to 41 of 200 renames. Release 1.2.0 had the cause too, but its
`rmdir` did not wait for a commit.

**Cause:** To avoid a deadlock, `DirectoryMover` released the renaming node after 2 ms if any directory was
being renamed or removed on its own node.

**Fix:** It does so only if that call holds a kernel lock that the move needs: that of either parent, or
`s_vfs_rename_mutex`. Any other change can block the move only through a third call, and counts after 0.5 s.

**Cost:** Such a cycle of three calls lasts 0.5 s instead of 2 ms.

**Test:** `regressions/unrelated_rmdir_delays_getcwd.py`.
