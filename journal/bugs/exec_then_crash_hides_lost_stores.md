# A crash forgot that a job had ignored its lost stores

**Found by:** A tester (a model), in a random load.

**Symptom:** A job on an evicted node called `execve`, which closed its descriptor, and ended with 0. The daemon crashed before the rejoin. Every node then read the old content without an error.

**Cause:** The files whose reads must fail after the rejoin were listed only in the daemon's own memory, and the RELEASE had been answered.

**Fix:** The recovery memory has that list, as a new kind of entry.

`execve` now [waits for the rejoin](exec_hides_lost_stores.md).

**Cost:** None.

**Test:** `regressions/mapping/exec_then_crash_hides_lost_stores.py`.
