# A lost lease killed a process that had only read

**Found by:** An independent tester of the late corrections, a model.

**Symptom:** A process that unmapped a read-only mapping during the lapse was killed at the eviction.

**Cause:** A regression of the [signal for lost stores](threaded_munmap_hides_loss.md), which went to every process that
had loaded a page.

**Fix:** A fault through a read-only description does not count.

**Cost:** None.

**Test:** `lease_loss_kills_reader`.
