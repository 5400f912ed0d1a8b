# The offline repair turns the data of a damaged extent node into zeros

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** After `fsck --repair` of a damaged extent node, that part of the file reads as zeros without an error.

**Cause:** The repair drops the node's extents, which leaves holes. Only its report names the file.

It also left the data version unchanged, so `snapshot diff` omitted the file.

**Fix:** The repair gives the file the loss mark of deferred writes, at the first key of the damaged node, and raises its data version. Reads from there on fail until a truncation or `sync FILE`.
The layout of format 1 has no field for the offset, so there the flag alone stands for offset 0. Earlier releases ignore that flag in this layout, and drop it with their next change.

Rejected: blocks with wrong checksums in the lost range, which need space for holes of unknown size; and, for format 1, a move to `lost+found`, where the zeros would still pass for data.

**Cost:** The intact data behind the lost range is readable only after `sync FILE`.

**Test:** `tests/scenarios/regressions/damage/repair_zeroes_data_of_damaged_extent_node.py`, in both formats.
