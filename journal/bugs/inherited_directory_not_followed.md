# An inherited directory did not follow a rename

**Found by:** An independent tester of upgrades, a model.

**Symptom:** `getcwd` returned a path that named another directory.

**Cause:** Release 1.1.1 does not keep the name lock of each known directory, and a handover did not take
them.

**Fix:** The successor follows all directories, through the [queue](rejoin_with_many_directories.md) of a
rejoin.

**Cost:** One check for each directory that the kernel keeps across the upgrade. Paths through its parent wait
for it.

**Test:** `regressions/inherited_directory_not_followed.py`.
