# The exit of an idle process makes a repaired file unreadable (open)

**Found by:** A tester (a model), who reviewed [the fix for another job's `fsync`](foreign_fsync_hides_lost_stores.md), which caused it.

**Symptom:** A job gets `EIO` from `fsync`, repeats its stores, and its `msync` succeeds. Later an unused `O_RDWR` descriptor from before the loss ends in an exit with 0. Reads give `EIO` until `sync FILE`.

**Cause:** Each older `O_RDWR` descriptor that has not got the error counts as one that can have stored. No request shows that a descriptor was never mapped.

**Fix:** None was built. The earlier fix stays, since its bug was a silent loss. Trusting the report to an older descriptor would bring that back if the second job had opened the file before the loss.
A list of the processes that map the file at the loss cannot decide: without a lease, the `munmap` of a process with a descriptor returns before the loss, so that writer would pass for idle.

**Test:** `known_issues/data/idle_exit_blocks_repaired_file.py`, an expected failure.
