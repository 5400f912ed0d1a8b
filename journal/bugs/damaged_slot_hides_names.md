# A damaged slot table makes a durable name absent

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After a crash and one damaged table sector, a lookup gives `ENOENT` for an empty file whose directory was fsynced. A
repair restores the name.

**Cause.** The adopter clears the announcement of the pending names, so that no node waits for them. A damaged slot header or record of
names has the same effect.

**Fix.** None yet. An attempt kept the announcement, and made `AdoptionBarrier` read the table and fail the call. It also failed
lookups of intact names, because `NameResolver::lock_entry` passes the barrier before it reads the bucket if it predicts a create. It
would have to retry without that prediction, which is untested. Creates and listings would still fail in all shared directories until a
repair. A scan for the records was rejected: they do not name their slot.

**Cost.** None.

**Test.** The scenario `known_issues/damaged_slot_hides_names`, an expected failure.
