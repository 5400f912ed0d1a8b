# A lost lease killed a process that had only read

**Found by:** An independent tester of the late corrections, a model.

**Symptom:** A process that unmapped a read-only mapping during the lapse was killed at the eviction.

**Cause:** A regression of the [signal for lost stores](threaded_munmap_hides_loss.md), which went to every process that
had loaded a page.

**Fix:** A fault through a read-only description does not count. A read-only mapping of an `O_RDWR` descriptor
still does: the READ does not show the protection, nor `/proc` a mapping whose `munmap` has begun. A scan at the lapse would not decide
either: a mapping can have stored before an `mprotect`, which was [a silent loss](protected_mapping_loses_stores_silently.md).

**Cost:** None.

**Test:** `lease_loss_kills_reader`.
