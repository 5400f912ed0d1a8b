# A killed `rmdir` or a failed exchange broke `getcwd`

**Found by:** An independent tester of the core, a model.

**Symptom:** `getcwd` gave `ENOENT` in a directory that nobody had changed.

**Cause:** `fuse_rmdir`, `fuse_unlink` and `fuse_rename_common` unhash their dentries after `EINTR` or
`ENOENT`, also that of the target.

**Fix:** A killed caller, which never sees the error, gets `ECANCELED`. Only a rename that is abandoned while
it may still take effect keeps `EINTR`. `ENOENT` becomes `ESTALE` once if the target is a directory; the retry
then fails in the LOOKUP of the source.

**Cost:** One kernel retry for such a failed rename.

**Test:** `regressions/failed_change_breaks_getcwd.py`.
