# One fallocate forbade the online rollback

**Found by.** An independent tester, a model.

**Symptom.** `upgrade rollback` was refused until an offline repair, even on an empty volume.

**Cause.** Only `fsck --repair` could clear the flag for unwritten extents.

**Fix.** A node votes for the rollback once its running preallocations have ended and its log is checkpointed. After the
change no member creates such an extent, so the node that runs the command scans the inodes without locks, converts the
extents under the inode lock, and clears the flag. A finalize during the scan keeps the flag.

Clearing it before the vote is unsafe: 1.2.0 remembers that it has set the flag, and would not set it again after a
failed vote. That release still refuses the rollback.

**Cost.** The command reads one sector per inode, and writes each reserved block. Reservations past the end of a file
are lost.

**Test.** The scenario, `PreallocationTest.RollbackConverts*` and `.FinalizeDuringTheConversionKeepsTheFlag`, which
replace the tests of the refusal. `refused_rollback_shortens_copies` now gets its refusal from a member with 1.2.0.
