# A holder with a descriptor from release 1.1.1 escaped the barrier

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** A job lost its `flock` in an eviction, closed the file, and overwrote the new holder's data.

**Cause:** 1.1.1 opens with `FOPEN_NOFLUSH`, so no FLUSH named the process, and the RELEASE removed the last
lost description.

**Fix:** If such a description is lost, the daemon scans `/proc` for the users of the file and classifies them, at the loss
and again at the rejoin. Requests wait for the scan, so a process that closes first has made no call without its lock. The wait ends after 2 s,
because the scan can wait for a caller; a holder then escapes as before. Barring the process that took the lock was rejected:
`flock 9` exits, and its shell is the holder.

**Cost:** By count: two scans per such loss, and none for newer descriptors.

**Test:** `tests/scenarios/regressions/upgrade/old_descriptor_escapes_barrier.py`.
