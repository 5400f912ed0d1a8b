# st_blocks counted the overwritten blocks of an unlinked file twice

**Found by.** An independent tester, a model.

**Symptom.** `fstat` reported 2 MiB for an unlinked file of 1 MiB after an `fsync` and an overwrite.

**Cause.** All dirty blocks were added to the allocated ones.

**Fix.** Only those over holes are.

**Cost.** One lookup in the extent tree per cached write.

**Test.** The scenario.
