# Disk errors freed the open, unlinked files of running nodes

**Found by.** An independent tester, a model.

**Symptom.** After 2 s of errors of the whole disk, two of three nodes got `ESTALE` for an fsynced file.

**Cause.** Every node ended its incarnation, and the first to return freed the orphans of the others.

**Fix.** The errors [evict nobody](disk_error_outage.md), and a cold start has a [grace
period](daemon_crash_frees_open_orphan.md).

**Cost.** See those two entries.

**Test.** `tests/scenarios/regressions/space/disk_errors_free_open_orphans.py`.
