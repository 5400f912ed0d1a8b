# A snapshot misses a change that precedes the heartbeats

**Found by** the developer of [an earlier fix](snapshot_ignores_refreshed_copy.md), a model, by reading.

**Symptom.** After a copy onto all but the first 4 MiB of its device, a snapshot returned 23 MiB of another file's data.

**Cause.** It watches only the view records and the heartbeats. A [resumed writer](snapshot_ignores_resumed_writers.md) can also write before its heartbeat.

**Fix.** [Data checksums](../data-checksums.md) make such a read fail with `EIO`. Data from disk format 1 has none, and there no fix exists: a copy can replace a data block before it changes any other sector.
The device then equals one on which that file always had this content, since format 1 stores nothing that depends on the data. Only a read of all data at the mount could tell the two apart.

**Cost.** That of the checksums.

**Test.** The scenario `snapshot_misses_unordered_change`. `format_1_snapshot_device_serves_other_file` is an expected failure.
