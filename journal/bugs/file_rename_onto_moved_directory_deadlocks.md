# The rename of a file onto a name that had just become a directory evicted a healthy node

**Found by:** A tester (a model), with random calls of nine processes on three nodes.

**Symptom:** All calls in the directory stalled for 18 to 33 s, and a node was evicted as stuck.

**Cause:** A regression of [an earlier fix](locked_parent_detaches_mount.md). The move of the directory held its name lock, and waited for the kernel's lock of the parent. The local RENAME
held that, and waited for the name lock. The table knew its source as a file, so it did not count as a change of a directory, and the move waited for 25 s instead of 1 s.

**Fix:** The longer wait applies only while no request in any directory, other than a GETATTR, has run for 0.5 s. That needs no knowledge of the types of its names.

The tester traced a second cycle, with directories only: the LOOKUP of a `RENAME_NOREPLACE` held the parent and waited in `lock_parents`, which registered no change if the source's
directory was unknown. It now always registers its own parent. That cycle needed minutes of random calls, and has no directed test.

**Cost:** The cycle still stalls its calls for about 1 s, as in 1.3.0. Beside a slow request in a directory, `getcwd` follows late if a call without a request holds the parent.

**Test:** `regressions/names/file_rename_onto_moved_directory_deadlocks.py`.
