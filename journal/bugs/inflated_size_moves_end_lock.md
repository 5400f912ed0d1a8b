# A SEEK_END lock began at an inflated size

**Found by:** The reviewer of the mapping fixes, a model.

**Symptom:** Two nodes locked the same bytes, and `copy_file_range` within the file gave `EINVAL`. A regression of
[old_protocol_short_copy](old_protocol_short_copy.md).

**Cause:** The kernel computes both from the cached size, which `fstat` left inflated.

**Fix:** The daemon subtracts the inflation from such a range, and a traced `fstat` lowers the size of a file with a
writable descriptor.

Open: without an `fstat`, that lock uses the size that the node last saw, as before, and that copy gives `EINVAL` if its
count reaches its own target.

**Cost:** That `fstat` pins the inode lock.

**Test:** `tests/scenarios/regressions/locks/inflated_size_moves_end_lock.py`.
