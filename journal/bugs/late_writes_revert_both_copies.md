# Late writes reverted both copies of the view or the superblock

**Found by:** A model that read the open faults. Another model reproduced it in the simulator.

**Symptom:** Two failovers each left a write to one copy of the view, and both landed after the last unmount. The next mount lacked the later redirections, and
served an old inode. Two such writes of the superblock undo a growth.

**Cause:** Neither structure can be redirected, and an intact pair of copies was trusted.

**Fix:** A cold start reads all heartbeats, and fails if one names a later view. The repair then treats the view as lost, and scans the spare space. A repeated write of a
live log entry is redirected, and [a reused log](reused_log_loses_fsynced_rename.md) has its own fix.

No other sector records the generation of the superblock, and a writer would forget its repetitions in a crash. So the view withholds a superblock whose write was repeated, which
release 1.3.0 stores and ignores. While both are withheld, their content does not change: the later of the late writes then has the current one. A range cannot start at offset 0, so it is the second half.

Not covered: a node that is fenced during its write of a superblock, together with a late write to the other copy; a writer of 1.3.0; and an offline repair.

A node that is fenced during a growth also leaves writes of group headers. The copy of the header outvotes them (`InterruptedGrowthTest`). The zeros that a growth
writes over [stale metadata](grow_after_restore.md) have no protection.

**Cost:** A cold start reads up to 8 MiB more. After two such repetitions, changes of the superblock give `EBUSY` for an hour.

**Test:** `QuarantineTest.LateWritesToBothViewsHideNoLaterView`, `.LateWritesToBothSuperblocksUndoNoLaterGrowth` and `.RepeatedWritesOfFlagsWithholdTheSuperblocks`.
