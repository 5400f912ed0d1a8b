# `syncfs` returns before changes are durable

**Found by:** An independent tester of the known faults, a model.

**Symptom:** A kill just after a successful `syncfs` lost a `mkdir` and an `unlink`, and with `writeback` also data.

**Cause:** The daemon receives no request for `syncfs`, and the changes had returned before their commit.

**Fix:** Partial. With the default options, changes [are durable when they return](failure_undoes_chmod.md). With `writeback` the fault
remains: use `fsync`. A `fuseblk` mount, which may receive SYNCFS, was not tried.

**Cost:** None beyond that fix.

**Test:** `tests/scenarios/known_issues/syncfs_not_durable.py`, which reports the two modes separately.
