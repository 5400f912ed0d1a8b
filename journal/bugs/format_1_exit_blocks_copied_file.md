# A rejoin made a replaced file unreadable on disk format 1

**Found by:** A tester (a model), who reviewed [the mark on format 1](lost_stores_readable_before_rejoin.md), which caused it.

**Symptom:** A job exited with 0 on an evicted node. Another node replaced the file with `cp -p` and fsynced it. After the rejoin, each read gave `EIO`.

**Cause:** The rejoining node took the old modification time to mean that nobody had rewritten the file. That used to fail only a rename.

**Fix:** If the inode shows a truncation or a report, its change time alone decides. The state alone cannot, since it can be from an earlier loss of a file that gets no write intent.
An overwrite without a truncation, as by `rsync --inplace`, is still [marked](late_exit_blocks_rewritten_file.md), as on format 2.

**Cost:** None.

**Test:** `regressions/mapping/format_1_exit_blocks_copied_file.py`.
