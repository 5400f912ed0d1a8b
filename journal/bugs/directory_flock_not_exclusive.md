# An exclusive flock on a directory succeeds on two nodes

**Found by:** Listed among the limits of 1.2.0. A model reproduced it.

**Symptom:** Two processes on different nodes hold the lock at once.

**Cause:** `fuse_dir_operations` in `fs/fuse/dir.c` has neither `flock` nor `lock`, so the kernel grants the lock from its own
table. The call sends no request and checks no permission of the inode.

**Fix:** None is possible in the daemon, and nothing was built. The table of operations is constant, so no flag of INIT or OPENDIR changes it.
The last request before the lock is the OPENDIR, which equals that of a program that only lists or syncs the directory.
Delaying or failing it would exclude all such programs while another node has the directory open. Polling `/proc/locks` finds the conflict only
after both calls have returned. Lock a regular file instead.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/directory_flock_not_exclusive.py`.
