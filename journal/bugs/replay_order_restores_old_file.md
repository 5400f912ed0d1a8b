# A replay puts the first version of a new file over its zeroed inode

**Found by:** An independent tester of the fixes of membership and repair, a model.

**Symptom:** One node created a file, another overwrote it, both crashed, and the inode's sector was zeroed. The file
then had its first content, without an error.

**Cause:** A log that starts at version 1 cannot tell a destroyed home from an unwritten one. The [rule for later
versions](replay_restores_stale_sector.md) then skips the newer log, which an earlier release applied in one order of
the slots.

**Fix.** A pool logs each never-used record as free, at version 2, and writes it home. The rule for later versions then covers every record, also in
a replay by 1.2.1. A direct home write was rejected, since a late copy of it could erase an inode. A checkpoint before the first move of a lock was rejected
for records, since it adds a round trip to each handoff on a new volume. Bitmaps do use it.

**Cost.** One commit and one home write per refill with never-used records.

**Test.** The scenario `replay_order_restores_old_file`.
