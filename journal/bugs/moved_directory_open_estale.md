# `open` gave `ESTALE` below a moved directory

**Found by:** An independent tester of histories, a model.

**Symptom:** 33 to 38 of 40 opens failed.

**Cause:** Only a LOOKUP started to follow a directory, so the dentry from a MKDIR was never moved.

**Fix:** MKDIR starts to follow it too.

**Cost:** One lock round trip for each `mkdir`, which the caller does not wait for.

**Test:** `regressions/moved_directory_open_estale.py`.

**The rare `ESTALE` of `mkdir`** beside moves of directories is not a reply of the daemon. In a trace of `fuse_request_end`, 2 of 4,385 calls failed, and
every `ESTALE` reply went to a `rename` or `rmdir`. A lookup that finds a directory under a new parent must move its dentry, and `__d_unalias` fails while any local
rename holds `s_vfs_rename_mutex`. The daemon cannot wait for that rename, which can need the lock that the lookup holds.
