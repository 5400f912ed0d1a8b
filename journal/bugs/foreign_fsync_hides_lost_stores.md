# The `fsync` of another job hides lost stores (open)

**Found by:** A tester (a model), from another tester's lead.

**Symptom:** A job lost its stores in a crash of the daemon, and kept its descriptor. A second job on that node opened the file and got `EIO` from `fsync`. The first job then exited with 0.
Other nodes read the old data, and `rename` succeeded. The open flags of the second job, and whether it opened the file before the crash, made no difference.
If the first job exits before that `fsync`, readers get `EIO`.

**Cause:** Not traced. Any `fsync` seems to count as the report of the file's loss, so that the later exit marks nothing.

**Fix:** None has been built.

**Test:** `known_issues/data/foreign_fsync_hides_lost_stores.py`, an expected failure.
