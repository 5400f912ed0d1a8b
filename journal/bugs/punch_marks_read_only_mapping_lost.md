# A hole punch under a read-only mapping failed `fsync`

**Found by:** An independent tester, a model.

**Symptom:** Without a fault or a store, `fsync` and `rename` gave `EIO` after punches under `PROT_READ` mappings of an `O_RDWR`
descriptor. No release had this bug.

**Cause:** [Another fix](protected_mapping_loses_stores_silently.md) counted such a mapping as writable everywhere.

**Fix:** Only the signals after a loss do. The punch and direct reads use the present protection. A thread that is served a page
during a punch, and calls `mprotect` and stores before that punch returns, gets no report.

**Cost:** None.

**Test:** `regressions/mapping/punch_marks_read_only_mapping_lost.py`.
