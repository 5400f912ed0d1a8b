# Open: on a full volume, cached scratch data is unreadable after a crash

**Found by.** An independent tester who reviewed [the scratch journal](daemon_crash_loses_scratch_data.md), a model.

**Symptom.** Reads of the unlinked files give `EIO` until space is freed. The data is then intact.

**Cause.** The blocks that were reserved for the data are free after the adoption, and another writer takes them.

**Fix.** Only the delay of the rejoin by 10 s is fixed. Two designs were examined, and none was built. Dirty blocks
without a reservation would fail the next downconversion, which ends the incarnation. A reservation by the adopter has
no message with which to pass to the rejoined node.

**Cost.** None.

**Test.** `known_issues/full_volume_scratch_unreadable.py`, an expected failure.
