# Dirty mappings made `sendfile` of another file end at an old size

**Found by:** A tester (a model). [Withholding a page](munmap_after_lease_expiry.md) of each dirty file caused it.

**Symptom:** On an evicted node with 60 or more dirty mapped files, `sendfile` of an unrelated file omitted a remote append for up to 6 s.

**Cause:** At the lease expiry, 32 tasks inflate the sizes of the open files. An inflation drops the file's pages, so that of a dirty file waits for its withheld page, and occupies its task.

**Fix:** The files that cannot have dirty pages come first. [More threads](queued_invalidation_releases_exit.md) alone did not suffice.

**Still open:** on saturated CPUs, the scenario fails in 2 of 20 runs, against 10 of 10 before. The jobs of the inflation probably queue behind blocked passes and the scans of `/proc`.
It passed 20 of 20 with the larger pool, which broke the bound on scanning threads. A separate pool for the scans was not tried.
Beyond 32 dirty files, the size of a file with writable pages can be inflated late.

**Cost:** None.

**Test:** `known_issues/data/dirty_mappings_delay_size_inflation.py`, an expected failure. It usually passes and counts as skipped, so CI does not guard the fix.
