# A reader's exit makes a rewritten file unreadable

**Found by:** A tester (a model), who reviewed the [check of failed closes](unchecked_descriptor_hides_lost_stores.md), which caused it.

**Symptom:** A job loses stores, gets `EIO` from `close` and rewrites the data without `fsync`. A process that has had the file open with `O_RDONLY` since before the loss exits with 0. The correct file then gives `EIO` until `sync FILE`.

**Cause:** Every descriptor that was open at the loss counts, since its process can have mapped the file through another one.

**Fix:** None was tried. The check stays, because the bug that it fixes was a silent loss.

**Test:** The scenario (an expected failure).
