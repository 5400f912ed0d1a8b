# `tar --sparse` archives a sparse file with a damaged extent node as zeros

**Found by** a tester, a model.

**Symptom.** GNU tar 1.34 exits with 0, for the live file before a repair and for any snapshot that shares the node.

**Cause.** After `EIO` from `lseek`, tar scans the file itself, and takes the first failed read for its end.

**Fix.** A seek that meets damage reports the rest of the file as data, so the error comes from the read that archives it.
[A first attempt](repair_zeroes_data_of_damaged_extent_node.md) did only that, and failed: if the range is the whole file, tar concludes that `SEEK_HOLE` is unsupported, and scans it too.
So `SEEK_HOLE` from offset 0 ends at the last block, from which `SEEK_DATA` continues.

**Cost.** That hole of length 0 does not exist, and a copy of such a file can fill its intact holes before it fails.

**Test.** `tests/scenarios/regressions/damage/sparse_tar_hides_damaged_extent_node.py`.
