# `open` gave `ESTALE` below a moved directory

**Found by:** An independent tester of histories, a model.

**Symptom:** 33 to 38 of 40 opens failed.

**Cause:** Only a LOOKUP started to follow a directory, so the dentry from a MKDIR was never moved.

**Fix:** MKDIR starts to follow it too.

**Cost:** One lock round trip for each `mkdir`, which the caller does not wait for.

**Test:** `regressions/moved_directory_open_estale.py`.
