# sendfile from a sparse file failed on a full volume

**Found by.** An independent tester, a model.

**Symptom.** `sendfile` stopped with `ENOSPC` at the first hole, if any process of the node had the file open
with `O_RDWR`.

**Cause.** Each page READ of such a file reserves its holes, since a store could follow.

**Fix.** After `ENOSPC`, the pages are served without a reservation if the caller is in `sendfile`, `splice`
or `copy_file_range` and no process maps the file. A later `mmap` drops them. Checking only the caller was
rejected, since a store of an existing mapping could then be lost. The error stays if the file is mapped, or
the daemon is not root or cannot see the caller.

**Cost.** One scan of `/proc/*/maps` for each such READ, only on a full volume (counted).

**Test.** `regressions/sendfile_enospc.py`.
