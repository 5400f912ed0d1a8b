# A process without a page READ survives the loss of its stores

**Found by.** An independent tester of the fixes for stores, a model.

**Symptom.** Another process had loaded the pages. The writer was in `munmap` at the lapse of the lease, and exited with status 0.

**Cause.** Neither a request nor `/proc` [names it](threaded_munmap_hides_loss.md) as a user of the file.

**Fix.** None was built. Signaling every thread that waits in `munmap` would end users of other files.
Call `msync` before `munmap`.

**Cost.** None.

**Test.** `known_issues/second_mapper_survives_loss.py`.
