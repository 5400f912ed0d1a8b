# A damaged log header needs an outage of all nodes

**Found by** the developer of [an earlier fix](damaged_log_needs_outage.md), a model, by reading.

**Symptom.** An intact file of the crashed node gives `EIO` until an offline repair.

**Cause.** The header has no copy, and only it has the identifier and the tail of the log.

**Fix.** None was built. Without the tail, the entries of the ring cannot be shown to be complete. A second header needs a new format, because earlier releases would
not update it.

**Cost.** None.

**Test.** The scenario `known_issues/damaged_log_header_needs_outage`, an expected failure.
