# A replay puts the first version of a new file over its zeroed inode

**Found by:** An independent tester of the fixes of membership and repair, a model.

**Symptom:** One node created a file, another overwrote it, both crashed, and the inode's sector was zeroed. The file
then had its first content, without an error.

**Cause:** A log that starts at version 1 cannot tell a destroyed home from an unwritten one. The [rule for later
versions](replay_restores_stale_sector.md) then skips the newer log, which an earlier release applied in one order of
the slots.

**Fix:** Not built. A marker in the destroyed sector would race with the parallel replays of a cold start, and miss a
crash of the creator alone. The log would have to record the first write of each home. The rule stays, since it covers
every sector that had been used before.

**Cost:** None.

**Test:** `replay_order_restores_old_file`, an expected failure.
