# `.snapshots` stayed absent for 10 s after the conversion

**Found by:** An independent tester, a model.

**Symptom:** A node that had looked the name up on disk format 1 gave `ENOENT` for a new snapshot.

**Cause:** The name appears without a change of the root, so nothing revoked its cached absence.

**Fix:** Its absence is never cached.

**Cost:** By count: one request per lookup of that name on format 1.

**Test:** `regressions/backup/absent_snapshots_name_after_conversion.py`.
