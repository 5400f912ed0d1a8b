# Another descriptor's `fsync` took the error of a store that a hole punch had discarded

**Found by:** A tester (a model).

**Symptom:** A process stored to a page during a local hole punch, and the punching process called `fsync` first. The writer's `msync` then succeeded, although its store was lost.

**Cause:** `StoreErrors::record_possible_loss()` recorded one error for the file, and none for each descriptor.

**Fix:** It fails one `fsync` of each descriptor that is open, as other losses do. That also applies to a possibly lost read into a mapping. No `close` or page fault fails.

**Still open:** If the file has lost other data since the kernel last looked up its inode, only the first `fsync` fails. Both kinds of loss share one entry for each inode, and its renewal would raise `SIGBUS`
in mappings that have lost nothing. A second entry needs new state in the live upgrade and the recovery memory, and was not built. `DroppedPageMonitor` records no further loss while one is unreported.

**Cost:** The `EIO` for a loss that has not happened reaches each open descriptor instead of one.

**Test:** `regressions/mapping/foreign_fsync_hides_punched_store.py`.
