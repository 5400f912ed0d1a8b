# A repair does not name a file whose block was reused

**Found by:** The model that fixed [log_repair_corrupts_old_data](log_repair_corrupts_old_data.md).

**Symptom:** The file has another file's data, and no line of the report names it.

**Cause:** Every log entry that freed or reused the block was [lost with its copy](damaged_entry_and_copy_dropped.md), so the metadata is consistent.

**Fix.** A freed block is reused only after a checkpoint, so the loss of the log leaves the old content intact.

**Cost.** Freed blocks wait for up to 1 s instead of one commit.

**Test.** The scenario `repair_misses_overwritten_block`.
