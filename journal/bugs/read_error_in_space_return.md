# A read error failed a finished truncation, or made free blocks unusable

**Found by.** An independent tester, a model, by reading.

**Symptom.** `ftruncate` gave `EIO` after the size had changed, so no kernel learned of it. Freed blocks counted as
free, but gave `ENOSPC` until a remount.

**Cause.** The truncation returned the error of freeing its blocks. A pool did not take back the ranges that it had
withdrawn for an unreadable group.

**Fix.** A truncation or hole punch that has taken effect succeeds, and the next change of the file frees the rest.
`GroupAllocator::release` returns such ranges to the pool.

**Cost.** None.

**Test.** `ReadErrorTest`.
