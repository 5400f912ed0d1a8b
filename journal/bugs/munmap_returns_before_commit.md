# munmap returned before the stores were durable

**Found by.** An independent tester, a model.

**Symptom.** Another node's `stat` dropped the dirty pages. `munmap` then returned in 2 ms, the node died, and
the file had zeros.

**Cause.** An invalidation writes back one page at a time, so `PageWriter` answered those write-backs before
their commit. `munmap` sends no request: `fuse_vma_close` only waits for the pages of the file that are under
write-back.

**Fix.** The reply to the first write-back of an invalidation is withheld until all of its pages are
committed. A second pass skips that page and drops the others, which are answered at once and collected for
one commit. Withholding every reply was rejected: it commits page by page, which tears SQLite's index and
takes a minute for 256 MiB.

A thread in `fuse_set_nowrite` waits for the withheld reply and stops further write-backs, without a request.
After 250 ms without a write-back, the rest of that invalidation therefore commits page by page.

Later fixes cover [a crash during `munmap`](crash_tears_stores.md) and [a lapse of the lease](munmap_after_lease_expiry.md).
Before Linux 6.16 the kernel copies a page and ends its write-back
at once, so `munmap` waits for no reply (from the source; not run).

**Cost.** A flush of dirty pages takes two more invalidations and about 1 ms more (counted, not measured).

**Test.** `regressions/munmap_returns_before_commit.py`,
`PageWriterTest.FlushKeepsOnePageUnderWriteBackUntilItsSingleWrite`.
