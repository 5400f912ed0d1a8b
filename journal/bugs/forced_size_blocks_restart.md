# A forced size update kept a crashed daemon alive

**Found by:** The reviewer of the late fixes, a model.

**Symptom:** After a crash of a daemon with a fixed port, calls on a `hard` mount failed with `EIO`. A regression of
[truncation_starves_page_reads](truncation_starves_page_reads.md).

**Cause:** The thread of the SETATTR kept the port open while it waited for the lock of the inode, behind an append
that waited for the rejoin.

**Fix:** Only a page READ whose refetch has failed starts the SETATTR, and its thread closes its copies of the
daemon's descriptors. If the appenders also call `sendfile`, other threads block and the calls fail, as in 1.2.0.

**Cost:** By count: one new thread per SETATTR.

**Test:** `tests/scenarios/regressions/sizes/forced_size_blocks_restart.py`. It does not cover the closing of descriptors.
