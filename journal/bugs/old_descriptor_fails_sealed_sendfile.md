# A descriptor from before a rejoin fails sendfile of a sealed file

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** A file is sealed while a fenced node has it open with `O_RDWR`: after the rejoin, `sendfile` on that node gives `EIO`.

**Cause:** Each page that a node with an `O_RDWR` descriptor caches counts as written, which the seal forbids.

**Fix:** None yet.

**Test:** `tests/scenarios/known_issues/records/old_descriptor_fails_sealed_sendfile.py`, an expected failure.
