# An open file kept the removed directory that it had been moved out of

**Found by:** An independent tester of histories, a model.

**Symptom:** Three records stayed allocated until the file was closed.

**Cause:** The dentry of the file keeps its old parent, and no notification moves it.

**Fix:** If an open file has a name in a removed directory, the monitor scans `/proc`, and drops the reference
of each removed directory that no process uses. A user that the scan misses, such as a bind mount, then gets
`ESTALE` instead of an empty directory. The directory still stays without root, if `/proc` does not show the
users, or if a lookup has already found the old name of the file gone.

**Cost:** At most one scan of `/proc` in 30 s, and only in that state.

**Test:** `regressions/moved_file_keeps_old_parent.py`.
