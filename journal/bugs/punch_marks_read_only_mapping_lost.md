# A hole punch under a read-only mapping failed `fsync`

**Found by:** An independent tester, a model.

**Symptom:** Without a fault or a store, `fsync` and `rename` gave `EIO` after punches under `PROT_READ` mappings of an `O_RDWR`
descriptor. No release had this bug.

**Cause:** [Another fix](protected_mapping_loses_stores_silently.md) counted such a mapping as writable everywhere.

**Fix:** Only the signals after a loss do. The punch and direct reads use the present protection. A thread that is served a page
during a punch, and calls `mprotect` and stores before that punch returns, gets no report.

**Cost:** None.

**Test:** `regressions/mapping/punch_marks_read_only_mapping_lost.py`.

**A second cause:** On a machine with other clusters, the scenario still failed in 10 of 64 runs, against 0 of 16 on 1.3.0. The
scan had begun to use `map_files` for every shared mapping of every process. That probably waited for address spaces that calls to
stalled mounts had locked, so the scan timed out and assumed a store. It now uses `map_files` only for mappings of this mount or of
a possible overlay, and 48 of 48 runs passed.
