# A damaged last log entry silently undid an fsynced write

**Found by** an independent tester of the known faults, a model.

**Symptom.** After a crash and one damaged bit, the survivor read the old data without an error.

**Cause.** Only a later entry could show that an entry had been durable. The last one passed for a torn write.

**Fix.** Each entry is written twice, concurrently and half a ring apart. Replay uses the copy of a missing entry, and first writes it
to the original position, so an earlier release that repeats the replay applies the same entries. Those releases take a copy for a
leftover of the previous lap. Rejected: a confirming entry, which costs a round trip, lies next to the damage, and only turns the loss
into an outage.

Opening a log also took a damaged header for an empty log. It now fails if the ring has an unapplied update.

Not covered: damage to both copies, the logs of earlier releases, and an entry larger than a quarter of the ring, which is twice the
limit at which a transaction admits no further operation. That one may have no copy, and may overwrite earlier copies.

**Cost.** Counted: one more write command per commit and twice the bytes in the log, but no further round trip. Checkpoints start at an
eighth of the ring instead of a quarter, and commits wait at a quarter instead of half. A live upgrade reads one more sector.

**Test.** `WriteAheadLogTest.ReplayRestoresEachErasedEntryFromItsCopy` and `OpensALogWithADamagedHeaderOnlyIfItsUpdatesAreAtHome`, and
the scenarios `damaged_last_entry_dropped` and `releases_replay_log_with_copies`.
