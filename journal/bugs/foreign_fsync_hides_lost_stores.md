# The `fsync` of another job hid lost stores

**Found by:** A tester (a model), from another tester's lead.

**Symptom:** A job lost its stores in a crash of the daemon, and kept its descriptor. A second job on that node opened the file and got `EIO` from `fsync`. The first job then exited with 0.
Other nodes read the old data, and `rename` succeeded. The open flags of the second job, and whether it opened the file before the crash, made no difference.
If the first job exits before that `fsync`, readers get `EIO`.

**Cause:** Any `fsync` on the node ends the file's unreported loss, and the exit marked only a file that still had one.

**Fix:** If an `fsync` on this node has reported the loss, the unchecked end of an unnotified `O_RDWR` descriptor records it again and marks the file, unless that has been truncated to size 0.
Other descriptors do not count, or a mere reader's exit would mark a repaired file. A report on another node stands, since it follows a refused rename or is a `sync FILE`.

**Still open:** a FLUSH has no open flags, so it decides only if each open descriptor of the file has `O_RDWR`. Otherwise the RELEASE does, for which the exit does not wait: readers can get the old content until that commit.
Tracking the handles would not help, since a crash of the daemon forgets them.

**Cost:** An overwrite in place after that `fsync` does not prevent the mark ([a late exit](late_exit_blocks_rewritten_file.md)), nor does a `sync FILE` on the same node before the exit.

**Test:** `regressions/mapping/foreign_fsync_hides_lost_stores.py`. `known_issues/data/exit_precedes_mark_of_lost_stores.py` shows what is still open.
