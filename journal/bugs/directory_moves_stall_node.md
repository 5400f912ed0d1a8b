# Moves of nested directories stalled a node

**Found by:** An independent tester of histories, a model.

**Symptom:** Paths through the parent waited for up to 56 s, without a fault.

**Cause:** A mover whose path crosses a pinned old name moves that directory back, so two moves repeated each
other. Each repetition extended the deadline of the pin.

**Fix:** Only the first 16 lookups of a move extend it. A move whose outdated path has missed the directory
locates it again, up to 8 times. The longest call took 1.6 to 2.3 s in four runs.

**Cost:** Such a pin now ends after about 1 s, and a lookup of its old name can then detach the mounts below it.

**Test:** `regressions/directory_moves_stall_node.py`.
