# Late writes reverted both copies of the view or the superblock

**Found by:** A model that read the open faults. Another model reproduced it in the simulator.

**Symptom:** Two failovers each left a write to one copy of the view, and both landed after the last unmount. The next mount lacked the later redirections, and
served an old inode. Two such writes of the superblock undo a growth.

**Cause:** Neither structure can be redirected, and an intact pair of copies was trusted.

**Fix:** A cold start reads all heartbeats, and fails if one names a later view. The repair then treats the view as lost, and scans the spare space. A repeated write of a
live log entry is redirected, and [a reused log](reused_log_loses_fsynced_rename.md) has its own fix.

The superblock stays open. No other sector records its generation, and adding one changes the format. A writer could wait for an hour after the second repetition, but
would forget that in a crash.

**Cost:** A cold start reads up to 8 MiB more.

**Test:** `QuarantineTest.LateWritesToBothViewsHideNoLaterView`. `.LateWritesToBothSuperblocksUndoNoLaterGrowth` is an expected failure.
