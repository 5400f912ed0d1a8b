# A damaged view record undid a rollback or a finalization

**Found by** an independent tester of the fix of `damaged_view_skips_replay`, a model.

**Symptom.** After an outage and one damaged bit, the cluster had its previous protocol version. `fsck` and the repair reported
nothing.

**Cause.** The cold start and the repair took the version of the previous record.

**Fix.** Both take it from the header of the damaged record. `fsck` reports the record as a problem, and the repair prints the version
that it chose.

**Cost.** None.

**Test.** The scenario `damaged_view_changes_version`.
