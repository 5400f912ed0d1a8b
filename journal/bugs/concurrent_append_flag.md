# Concurrent RWF_APPEND writes overwrote each other

**Found by:** An independent tester, a model.

**Symptom:** About 800 of 2,000 fsynced records were lost.

**Cause:** The daemon looked for the flag only after a size update had arrived, and decided before it took the
inode lock. It also took the later requests of a call above 1 MiB for positioned writes.

**Fix:** A write that can be an append has an `EndCheck`: it runs only if this node holds the lock and the offset
is the size under it, where both meanings agree. Otherwise the daemon inspects the caller and executes the write
again.

**Cost:** By count: one inspection through `/proc`, on a worker, for each write at the cached size whose node lacks
the lock. Measured against 1.2.0, with this round's other fixes: alternating appends of two nodes take 2.4 to 3.4
ms instead of 1.7 to 2.0 ms. A scratch file takes 0.5 to 0.7 ms with both.

**Test:** `tests/scenarios/regressions/sizes/concurrent_append_flag.py`. `large_append_flag.py` covers calls of several
requests.
