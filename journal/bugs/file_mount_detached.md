# Eviction detached bind mounts on files

**Found by:** Three independent testers, all models.

**Symptom:** After a tree walk, a write to a bind-mounted path overwrote the covered file.

**Cause:** Eviction invalidated names, and `d_invalidate` detaches mounts in all namespaces. The revocation
for a late caller did the same.

**Fix:** Eviction uses `FUSE_NOTIFY_PRUNE`. Before Linux 6.18 it reconfigures the mount without parameters, at
most once a second, which drops all unused dentries. That function is tested on Linux 7.3 only. A late
caller's dentry is removed only if it is negative. An open file no longer loses its path to eviction either.

**Cost:** Before Linux 6.18, reaching the limit empties the idle dentry cache, and without root only the
kernel's reclaim bounds it. A starved thread that has looked up a cached file name blocks that directory on
its node until it runs.

**Test:** `regressions/file_mount_detached.py`, `FileMountTest`.
