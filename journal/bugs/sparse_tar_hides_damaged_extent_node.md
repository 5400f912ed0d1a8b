# `tar --sparse` archives a sparse file with a damaged extent node as zeros (open)

**Found by** a tester, a model.

**Symptom.** GNU tar 1.34 exits with 0, for the live file before a repair and for any snapshot that shares the node.

**Cause.** After `EIO` from `lseek`, tar scans the file itself, and takes the first failed read for its end.

**Fix.** None. [Reporting an unreadable range as data](repair_zeroes_data_of_damaged_extent_node.md) was built and dropped: if that range is the whole file, tar concludes that `SEEK_HOLE` is unsupported, and scans it too.
It was run only on a marked file, and might help where an intact node precedes the damaged one.

**Test.** `tests/scenarios/known_issues/repair/sparse_tar_hides_damaged_extent_node.py`, an expected failure.
