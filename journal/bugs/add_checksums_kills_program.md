# `scrub start --add-checksums` killed a running program

**Found by:** An independent tester, a model.

**Symptom:** A program that 1.2.1 had stored out of order got `SIGBUS`, and a new `execve` gave `EIO`.

**Cause:** A program that started on format 1 is guarded by a hash of its extents. Adjacent extents in different leaves were joined only once they had checksums, which changed the hash.

**Fix:** The guard uses a second hash, of the fully joined extents. A new daemon adds it to the inherited programs at its start, after a comparison of the old hash, since an idle program causes no comparison. Accepting any layout while the data version is 0 was rejected: it would miss an overwrite from before the conversion.

**Cost:** One read of the extent tree for each inherited program (by count).

**Test:** `tests/scenarios/regressions/upgrade/add_checksums_kills_program.py`.
