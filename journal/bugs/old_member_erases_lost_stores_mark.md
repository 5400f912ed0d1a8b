# A `chmod` by an old member makes a file with lost stores readable (open)

**Found by:** A tester (a model), by reading. Another model reproduced it.

**Symptom:** On disk format 1, a job has exited with 0 and lost stores, and reads of its file give `EIO`. After a `chmod` on a member with release 1.3.0, every node reads the old content.

**Cause:** The [mark of format 1](lost_stores_readable_before_rejoin.md) is a flag that the old release does not decode, and omits when it writes the inode again.

**Fix:** None is possible without a change of the format. All four values of the state that 1.3.0 keeps are in use. `kUnreported` also stands for a mere write intent, so failing its reads would
[deny confirmed data](kill_during_exit_hides_lost_stores.md). The old member itself reads the file in any case.

**Test:** `known_issues/upgrade/old_member_erases_lost_stores_mark.py`, an expected failure.
