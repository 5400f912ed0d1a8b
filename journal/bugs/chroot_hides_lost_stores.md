# A job in a chroot lost its stores without an error

**Found by:** An independent tester, a model.

**Symptom:** A job in a `chroot` below the mount exited with 0 on an evicted node, and every node read the old content, also after the rejoin.

**Cause:** A thread that waits in `munmap` or an exit counted only if its `mountinfo` had the mount. That file omits the mounts above the thread's root.

**Fix:** It also counts if its root is on the mount, or if it has the daemon's mount namespace.

**Still open:** a job in another mount namespace that changes its root to another filesystem after the `mmap`.

**Cost:** None without a loss.

**Test:** `regressions/mapping/chroot_hides_lost_stores.py`.
