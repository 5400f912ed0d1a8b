# With `relatime`, a cached sealed file kept its access time

**Found by:** An independent tester, a model.

**Symptom:** `find -atime +90` selected a sealed file that had just been read.

**Cause:** Only READ and the like counted as an access, and the kernel serves a sealed file or a cached program without one.

**Fix:** The OPEN of such a file counts, unless it has `O_NOATIME`. A descriptor or a mapping that stays open sends no request, and so counts only once.

**Cost:** With `relatime`, one look at the cached inode for each such `open` (counted).

**Test:** `tests/scenarios/regressions/permissions/sealed_read_keeps_old_atime.py`.
