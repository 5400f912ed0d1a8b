# A crash tore the stores to a large mapping

**Found by:** An independent tester, a model.

**Symptom:** After the death of a node, a locked file of 8 MiB had a later store without an earlier one, although only 1 MiB had been dirty.

**Cause:** A flush of pages beyond 4 MiB used `sync_file_range`, whose write-backs commit one by one.

**Fix:** In part. The worker first counts the dirty pages with `cachestat`. Up to 4 MiB of them are dropped and collected for one commit, as in a small file.

A small file without a lock was exempt from the flush after its first `msync` or `fsync`, [for speed](crash_tears_stores.md), and so tore in the next one. That exemption is removed.
With a file of 1 MiB, 300 rounds of one store and `msync` took 1.3 s before and 0.7 s after, and in two processes at once 0.8 s and 1.2 s (one run each, at a load average of 70,
so within the noise). Each `msync` now drops the pages, so a program that uses the whole file reloads it; that was measured earlier as 6 to 100 times slower.

**Still open:** more than 4 MiB of dirty pages, and in a larger file the write-backs that drop no page: those of `msync`, `fsync`, `stat`, `rename` and the kernel's own. Other threads can
store during those, so one commit would not make them a prefix. One attempt started a flush at each write-back, as in a small file, and was removed. It still tore 3 of 16 files of 8 MiB; the cause was not traced.
One store, an `msync` and a pass over a mapping of 64 MiB then took 46 to 55 ms instead of 2.0 to 2.1 ms (three means of 20 rounds each).

**Cost:** Such a flush takes one request per dirty page, up to 1,024, instead of one per run (counted).

**On starved CPUs,** smaller sets tear too. While the host took about 40% of the CPU time, `crash_tears_large_mapping` and `crash_tears_synchronized_mapping` each tore one of 16 files in a run of all tests, and the second did once in 137 rounds on `e041bca3`, and in none of 144 on `303f9bd6`.
That is [fixed](starved_worker_tears_mapping.md).

**Test:** `crash_tears_large_mapping.py` and `crash_tears_synchronized_mapping.py` in `regressions/mapping/`, and the expected failure `crash_tears_large_synchronized_mapping.py`.
