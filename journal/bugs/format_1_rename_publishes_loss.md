# On disk format 1, another node renamed a file with lost stores

**Found by:** A model that read the documented limits.

**Symptom:** Before the rejoin of the node that had lost the stores, `rename` succeeded and published the old content.

**Cause:** A record of format 1 has no field for a write intent.

**Fix:** While a node has writable pages, the record shows an unreported loss instead, which releases from 1.2.1 on obey too.

**Cost:** The first writable page takes a commit, as on format 2. The record cannot name the mount, so no rejoin may withdraw the mark: after an eviction or a crash of the daemon,
`rename` and `link` give `EIO` until `sync FILE` even if the pages were clean. The rename of a directory above the file is still checked only by the losing node.

**Test:** `tests/scenarios/regressions/mapping/format_1_rename_publishes_loss.py`.
