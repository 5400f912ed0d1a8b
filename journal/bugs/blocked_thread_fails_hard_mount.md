# A slow exit of a crashed daemon failed the calls of a `hard` mount

**Found by:** An independent tester, a model.

**Symptom:** A thread that could not exit for 20 s kept the `listen` port, and `cat` gave `EIO`.

**Cause:** After 10 s the new daemon failed all waiting calls, in case the thread waited for one.

**Fix:** It does so only if the kernel's stack of a remaining thread has a function of FUSE or cannot be read. The threads that send invalidations already have their own descriptor tables. `DaemonCrashTest` had used a traced thread to provoke the `EIO`, and now requires success.

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/blocked_thread_fails_hard_mount.py`. The expected failure `rootless_blocked_thread_fails_hard_mount` reaches the fallback in a user namespace, where no stack can be read.
