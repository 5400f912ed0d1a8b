# The offline repair turns the data of a damaged extent node into zeros

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** After `fsck --repair` of a damaged extent node, that part of the file reads as zeros without an error.

**Cause:** The repair drops the node's extents, which leaves holes. Only its report names the file.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/repair_zeroes_data_of_damaged_extent_node.py`, an expected failure.
