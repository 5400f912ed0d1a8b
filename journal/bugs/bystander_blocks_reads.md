# A reader's exit makes a rewritten file unreadable

**Found by:** A tester (a model), who reviewed the [check of failed closes](unchecked_descriptor_hides_lost_stores.md), which caused it.

**Symptom:** A job loses stores, gets `EIO` from `close` and rewrites the data without `fsync`. A process that has had the file open with `O_RDONLY` since before the loss exits with 0. The correct file then gives `EIO` until `sync FILE`.

**Cause:** Every descriptor that was open at the loss counts, since its process can have mapped the file through another one.

**Fix:** Each mapping that can store holds a descriptor with `O_RDWR`. The daemon counts those at the loss, and subtracts each that is released after its error has reached a caller.
At 0, no other descriptor counts. Without a count, as after a restart of the daemon, all do as before.

**Cost:** None.

**Test:** `regressions/mapping/bystander_blocks_reads.py`.
