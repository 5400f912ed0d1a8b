# `rsync -X` failed for root in a container

**Found by:** A tester (a model).

**Symptom:** `listxattr` showed a `trusted` name for which `getxattr` gave `ENODATA`.

**Cause:** The listing tested for user ID 0, and the kernel tests the read for `CAP_SYS_ADMIN`.

**Fix:** The listing reads the capabilities of the thread. A copy-up of overlayfs still gets the names, since it has those of the mounter, and so does an uninspectable root.

**Cost:** Up to five reads of `/proc` for root's listing of a file with such a name.

**Test:** `regressions/permissions/trusted_xattr_fails_container_copy.py`.
