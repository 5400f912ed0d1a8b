# A damaged log header needs an outage of all nodes

**Found by** the developer of [an earlier fix](damaged_log_needs_outage.md), a model, by reading.

**Symptom.** An intact file of the crashed node gives `EIO` until an offline repair.

**Cause.** The header has no copy, and only it has the identifier and the tail of the log.

**Fix.** Format 2 has [a second header](../self-checking-log.md), and its ring states the tail. Format 1 cannot, because earlier releases would not update it.

**Cost.** One more write at each mount, unmount and replay.

**Test.** The scenario `damaged_log_header_needs_outage`.
