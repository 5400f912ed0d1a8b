# Damage to both copies of the last log entries goes unnoticed

**Found by** the developer of [an earlier fix](damaged_last_entry_dropped.md), a model, by reading.

**Symptom.** An fsynced write is undone without an error. If the lost entries had reused a file's old block, that file has another file's data, and a
repair does not name it.

**Cause.** No later entry shows that these were durable, and a power loss can tear both copies of an entry that was never acknowledged.

**Fix.** None was built. Failing for two invalid copies would turn such a power loss into an outage, and would miss copies that were zeroed. A confirming
entry only raises the number of sectors that must be damaged. The reused block needs checksums of file data.

**Cost.** None.

**Test.** The expected failures `known_issues/damaged_entry_and_copy_dropped` and `known_issues/repair_misses_overwritten_block`.
