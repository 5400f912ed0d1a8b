# A freeze waited for the grace period of an unmounting member

**Found by.** An independent tester who reviewed [that wait](adopter_restart_frees_open_orphan.md), a model.

**Symptom.** `freeze` held all writers for 21 s, or failed. No release has this bug.

**Cause.** A node that was not serving never counted as frozen.

**Fix.** A stopping node does once the changes of its calls are durable.

**Cost.** None.

**Test.** The scenario.
