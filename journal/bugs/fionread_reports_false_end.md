# FIONREAD reported 0 bytes on a node without a lease

**Found by:** The second reviewer of the FUSE fixes, a model.

**Symptom:** 0 instead of 1,000 unread bytes. A regression of [fenced_node_short_copy](fenced_node_short_copy.md).

**Cause:** The kernel answers with the low 32 bits of the cached size minus the position, and the size was 2^62.

**Fix:** The inflated size keeps the low 32 bits. As in 1.2.0, the answer omits what other nodes have appended since
the lease expired.

**Cost:** None.

**Test:** `tests/scenarios/regressions/sizes/fionread_reports_false_end.py`.
