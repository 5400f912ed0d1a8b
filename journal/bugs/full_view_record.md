# Many node names made a volume unmountable

**Found by** an independent tester of membership, a model.

**Symptom.** After 1,760 mounts with distinct names of 255 bytes, no node could mount, so none could run `node forget`.

**Cause.** Every admission needed the same margin in the view record, and the last new name used it up.

**Fix.** A new name needs a margin of 64 KiB, a registered one 4 KiB, and a registered one that starts the cluster none. That also opens
a volume that an earlier release has filled. The error names a registered node. Dropping old registrations was rejected: a finalize would
then exclude those absent nodes.

**Cost.** About 13% fewer names fit.

**Test.** `ViewTransitionTest.AdmitsRegisteredNameToRecordThatAnEarlierReleaseFilled` and the scenario `full_view_record`.
