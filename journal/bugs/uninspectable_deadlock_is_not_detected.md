# A deadlock of uninspectable callers gets no EDEADLK

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** Uninspectable processes that wait for each other's POSIX locks get no `EDEADLK`, and hang.

**Cause:** The daemon checks only the waits of callers that it can inspect.

**Fix:** A wait is also checked if its owner holds a lock through another description, since the owner of an OFD lock is one description. That covers every cycle whose processes wait for another file than they hold.

**Still open** for a process that uses one descriptor. `fuse_lk_fill` builds the same request for a POSIX and an OFD lock, with an encrypted pointer as the owner. `EDEADLK` for an OFD lock would be
false, since another thread may release it.

**Cost:** None.

**Test:** `regressions/locks/uninspectable_deadlock_across_files.py`. `known_issues/records/uninspectable_deadlock_is_not_detected.py` shows the rest.
