# A snapshot misses a change that precedes the heartbeats

**Found by** the developer of [an earlier fix](snapshot_ignores_refreshed_copy.md), a model, by reading.

**Symptom.** After a copy onto all but the first 4 MiB of its device, a snapshot returned 23 MiB of another file's data.

**Cause.** It watches only the view records and the heartbeats. A [resumed writer](snapshot_ignores_resumed_writers.md) can also write before its heartbeat.

**Fix.** None. File data has no checksum, so a changed block is as valid as the original one. Unmount a snapshot before its device changes.

**Cost.** None.

**Test.** The scenario `known_issues/snapshot_misses_unordered_change`, an expected failure.
