# Small mapped files tore on starved CPUs

**Found by:** Rare failures of two [regression tests](crash_tears_large_mapping.md), which then became expected failures.

**Symptom:** After the death of a node, a file of 2 MiB had a later store without an earlier one.

**Reproduction:** 40 busy loops on the two CPUs of the test tore nothing in 16 rounds, since the daemon has a higher priority. A `SIGSTOP` of the worker process,
through which each write-back passes, tore 10 and 8 of 16 files with a lock, and 16 and 4 with `msync`.

**Cause:** Two timeouts took slowness for something else.

1. After 250 ms without a write-back, `PageWriter` assumed a deadlock with `fuse_set_nowrite`, and committed the pages that it had. A write-back can wait 1 s for the worker alone.
2. After that second, the pages counted as unwatchable. The write-backs of such a file start no flush, so those of one `msync` committed separately. The earlier analysis had missed this cause.

**Fix:** A part is committed only with evidence of the deadlock: a pending truncation, or a thread that sleeps in `fuse_set_nowrite`. A splice that has only timed out starts the flush, and `DroppedPageMonitor` covers those pages.
The earlier idea, to apply the timeout while the thread of the pass sleeps, fails: it also sleeps while it waits for a starved worker or a starved `msync`.

**Still open:** `wchan` does not name the file, so a thread of another file counts too. A timeout remains for a deadlock that no scan finds: 10 s, or 2 s if the daemon cannot inspect every process. It logs a warning.

**Cost:** One scan of all threads for each 250 ms without a write-back. An uninspectable `ftruncate` in that deadlock waits 2 s instead of 250 ms.

**Test:** `regressions/mapping/starved_worker_tears_mapping.py`, and the two restored scenarios, which are unchanged.
