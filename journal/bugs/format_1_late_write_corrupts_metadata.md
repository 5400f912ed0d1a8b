# On disk format 1, a late write overwrites newer metadata

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** On disk format 1, a late write of an inode undoes fsynced appends.

**Cause:** The [protection against late writes](../late-writes.md) does not cover the metadata sectors of that format.

**Fix:** None without a new version. Under protocol 1.2, a member of 1.2.1 reads no redirection. Under 1.3, redirecting on format 1 would work in this release, but the rollback of 1.3.0
empties the quarantine without moving anything home (`cluster_request_executor.cpp`), and 1.3.0 may start such a volume at any time. That would corrupt it without any fault of the disk.
Writing both locations fails too, since a member of 1.3.0 writes only the spare one. A protocol 1.4 or a feature bit would exclude 1.3.0, and so be a further step of the upgrade, as the conversion is.

**Test:** `tests/scenarios/known_issues/records/format_1_late_write_corrupts_metadata.py`, an expected failure.
