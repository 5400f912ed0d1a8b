# One damaged log entry needed an outage of all nodes

**Found by** an independent tester of the known faults, a model.

**Symptom.** An intact file of a crashed node gave `EIO`, and the repair refused the mounted volume.

**Cause.** The only copy of a committed entry was damaged, so the replay failed and the node's locks stayed held.

**Fix.** Replay uses the [copy of the entry](damaged_last_entry_dropped.md). A damaged log header, or damage to both copies, still
needs the offline repair. An online salvage was rejected: a replay with a gap leaves bitmaps that disagree with the inodes.

**Cost.** That of the copies.

**Test.** The scenario `damaged_log_needs_outage`.
