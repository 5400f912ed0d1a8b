# FIONREAD on a fenced node omits remote appends

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** `FIONREAD` on a fenced node omits another node's fsynced appends.

**Cause:** The kernel answers from its cached size, without a request.

**Fix:** None. For a regular file, `do_vfs_ioctl` subtracts the position from the cached size, calls no function of the filesystem, takes no lock and cannot fail.
So it can neither wait nor give an error, and a node that is cut off cannot learn the size. Any other cached value would also be wrong for files that have not changed.

**Test:** `tests/scenarios/known_issues/records/fenced_fionread_omits_append.py`, an expected failure.
