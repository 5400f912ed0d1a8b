# Damage to both copies of the last log entries goes unnoticed

**Found by** the developer of [an earlier fix](damaged_last_entry_dropped.md), a model, by reading.

**Symptom.** An fsynced write is undone without an error. If the lost entries had reused a file's old block, that file has another file's data, and a
repair does not name it.

**Cause.** No later entry shows that these were durable, and a power loss can tear both copies of an entry that was never acknowledged.

**Fix.** In format 2, [each sector checks itself](../self-checking-log.md), and the replay fails until a repair. Format 1 keeps the bug: failing for two invalid
copies would turn a power loss into an outage.

**Cost.** 24 bytes per sector of the log.

**Test.** The scenario `damaged_entry_and_copy_dropped`.
