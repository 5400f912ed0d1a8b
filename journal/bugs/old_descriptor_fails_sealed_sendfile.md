# A descriptor from before a rejoin fails sendfile of a sealed file

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** A file is sealed while a fenced node has it open with `O_RDWR`: after the rejoin, `sendfile` on that node gives `EIO`.

**Cause:** Each page that a node with an `O_RDWR` descriptor caches counts as written, which the seal forbids.

**Fix:** A copy gets its pages if no process maps the file, as on a full volume. No store can reach them, since `mmap` drops them.

**Still open:** page faults, and copies of a file that is mapped on that node, give `EIO` until the old descriptor is closed. The READ does not show which mappings will use its page.
Serving it would let a mapping of the old descriptor change what each other mapping on the node sees of the sealed file.

**Cost:** One scan of `/proc` for each such READ.

**Test:** `tests/scenarios/regressions/mapping/old_descriptor_fails_sealed_sendfile.py`. `known_issues/data/old_descriptor_fails_sealed_load.py` is an expected failure.
