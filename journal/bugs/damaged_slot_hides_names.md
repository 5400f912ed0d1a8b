# A damaged slot table made a durable name absent

**Found by.** An independent tester of the operator's tools, a model.

**Symptom.** After a crash and one damaged table sector, a lookup gave `ENOENT` for a new, empty file. A repair restored
the name.

**Cause.** The adopter cleared the announcement of the pending names, so that no node waited for them. A damaged slot
header or record of names had the same effect.

**Fix.** The adopter marks the names as unreadable in the slot header, and `AdoptionBarrier` then fails each call that
must prove a name absent. A first attempt also failed the lookups of intact names, which pass the barrier if they
predict a create; they now retry without the prediction.

A scan for the records was rejected, since they do not name their slot. The released header has no room for a list of
them.

**Cost.** Until a repair, listings, creates and lookups of absent names give `EIO` in all directories that have been
shared. On a node of 1.2.0 they wait.

**Test.** `PendingNameTest.DamagedSlotGivesAnErrorInsteadOfAnAbsentName` and the scenario. That had stopped showing the
bug, because its `fsync` of the directory now moves the name to its bucket. It omits the call, since a create is durable
without it.
