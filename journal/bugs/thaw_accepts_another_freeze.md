# `thaw` took a later freeze for its own

**Found by** an independent tester of backups, a model.

**Symptom.** A freeze timed out, the volume changed, and a second job froze it. The `thaw` of the first job succeeded.

**Cause.** A freeze has no identity, and the nodes forgot the timeout.

**Fix.** Each node remembers a timeout until the next `thaw`, which fails. A node that joins takes that state from the coordinator.
An identifier would protect only scripts that pass it on. Without one, a job is still misled if somebody else runs both `thaw` and
`freeze` before its own `thaw`, or if every node has been upgraded or restarted at once since the timeout.

**Cost.** After a job has died between `freeze` and `thaw`, the next job's `thaw` fails once.

**Test.** The scenario `thaw_accepts_another_freeze`.
