# A write that is over an hour late undoes later changes

**Found by:** A model that read the documented limits.

**Symptom:** The write lands after its quarantine has ended, and reverts an inode.

**Cause:** The location is in use again.

**Fix:** None. [No command](../late-writes.md#options) cancels such a write or reports its end, so a host cannot tell it from one that was dropped. For any finite
quarantine, a later write defeats it. An endless one takes space at each failure, until every recovery waits for good. Detection needs a second stored version of each sector, which is a new format.

**Test:** `QuarantineTest.WriteThatIsOverAnHourLateUndoesNoLaterChange`, an expected failure.
