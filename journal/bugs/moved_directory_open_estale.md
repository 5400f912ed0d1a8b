# `open` gave `ESTALE` below a moved directory

**Found by:** An independent tester of histories, a model.

**Symptom:** 33 to 38 of 40 opens failed.

**Cause:** Only a LOOKUP started to follow a directory, so the dentry from a MKDIR was never moved.

**Fix:** MKDIR starts to follow it too.

**Cost:** One lock round trip for each `mkdir`, which the caller does not wait for.

**Test:** `regressions/moved_directory_open_estale.py`.

**A second cause** failed 2 of 40 opens on saturated CPUs. The move only tries `s_vfs_rename_mutex`, the publishers held that nearly always, and the
renamer gave up after 1 s. With a disk latency of 25 ms and open directories, 6, 10 and 18 of 24 opens failed. The renamer now waits for up to 25 s while local renames
keep arriving, which rules out a deadlock: none of 72 failed, and the longest rename took 9.5 s. An unused dentry is pruned instead of moved, which cut the
longest rename at 5 ms from 830 to 65 ms.

**The rare `ESTALE` of `mkdir`** beside moves of directories is not a reply of the daemon. In a trace of `fuse_request_end`, 2 of 4,385 calls failed, and
every `ESTALE` reply went to a `rename` or `rmdir`. A lookup that finds a directory under a new parent must move its dentry, and `__d_unalias` fails while any local
rename holds `s_vfs_rename_mutex`. The daemon cannot wait for that rename, which can need the lock that the lookup holds.
