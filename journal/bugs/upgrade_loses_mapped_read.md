# A live upgrade silently lost a slow read into a mapping

**Found by.** An independent reviewer of the fixes for mappings, a model.

**Symptom.** `fsync` succeeded, and the file kept its old data. A regression of
[read_into_mapping_fails](read_into_mapping_fails.md).

**Cause.** A handover releases all watched pages, but only those younger than 5 s fell back to `DroppedPageMonitor`.

**Fix.** All of them do, and the handover waits up to 1 s for the inspection of the processes. `fsync` then gives
`EIO`. The pipes are not passed on, so the loss stays silent if the reader is untraced, or if another `fsync` ran
between the start of its read and the upgrade.

**Cost.** By count: one inspection of the mapping processes in the pause of an upgrade.

**Test.** `regressions/upgrade_loses_mapped_read.py`.
