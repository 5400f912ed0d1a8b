# The offline repair turns the data of a damaged extent node into zeros

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** After `fsck --repair` of a damaged extent node, that part of the file reads as zeros without an error.

**Cause:** The repair drops the node's extents, which leaves holes. Only its report names the file.

It also left the data version unchanged, so `snapshot diff` omitted the file.

**Fix:** The repair gives the file the loss mark of deferred writes, at the first key of the damaged node, and raises its data version. Reads from there on fail until a truncation or `sync FILE`.
The layout of format 1 has no field for the offset, so there the flag alone stands for offset 0. Earlier releases ignore that flag in this layout, and drop it with their next change.

A tester, a model, then found that `tar --sparse` archived such a file as zeros. `stat` now shows blocks for the whole size of any marked file, so tar reads it as an ordinary one.
Two attempts failed first: one block in `stat`, and the marked range as data for `SEEK_DATA`. In both, `strace` showed GNU tar 1.34 scanning the file itself, and taking the first failed read for its end.
It does so for a sparse file with a damaged extent node before the repair too, which `stat` cannot know of.

Rejected: blocks with wrong checksums in the lost range, which need space for holes of unknown size; and, for format 1, a move to `lost+found`, where the zeros would still pass for data.

**Cost:** The intact data behind the lost range is readable only after `sync FILE`.

**Test:** `tests/scenarios/regressions/damage/repair_zeroes_data_of_damaged_extent_node.py`, in both formats, and `sparse_tar_archives_marked_file_as_zeros.py`.
