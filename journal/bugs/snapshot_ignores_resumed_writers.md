# A snapshot kept serving while silent members resumed writing

**Found by** an independent tester of backup and restore, a model.

**Symptom.** 20 of 20 files had blocks of other files.

**Cause.** The snapshot watched only the next view record, which members of the current view do not write.

**Fix.** It also compares the members' heartbeats after each read. A member whose path returns can complete a commit that was under way
before its next heartbeat, and the snapshot can read those sectors until that heartbeat.

**Cost.** One more concurrent read after each read, of one sector per slot up to the last member. None if the copy has no member.

**Test.** The scenario `snapshot_ignores_resumed_writers`.
