# A damaged header of a closed log prevented mounts

**Found by.** An independent reviewer of the fixes, a model.

**Symptom.** The mount failed with "a damaged header and 5 unapplied updates", and so did the next cold start.

**Cause.** A regression of the check that such a log has no unapplied update. An earlier repair had zeroed the slot
tables, so applied updates of them appeared newer than their homes.

**Fix.** Of the slot tables, the check covers only the initialized sectors of the log's own slot. Updates of all slot
headers still count, and loading a table compares its entry count with its header.

**Cost.** At most one more read, if the header is damaged.

**Test.** `tests/scenarios/regressions/damage/closed_log_header_blocks_mount.py`.
