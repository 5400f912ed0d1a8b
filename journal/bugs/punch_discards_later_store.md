# A hole punch discards a store that has followed its zeros (open)

**Found by:** An independent tester, a model. Another model wrote the scenario.

**Symptom:** A process saw the hole in its mapping before `fallocate` had returned on the same node, stored to it and called `msync`.
The store was lost without an error in 68 of 94 rounds, and in 0 of 112 if it followed the return.

**Cause:** After the reply, `fuse_file_fallocate` calls `truncate_pagecache_range`, which discards dirty pages without a write-back. It waits
for the page of a pending READ, so that READ cannot wait for its end.

**Fix:** One attempt failed and was removed. It delayed each page READ until the caller of `fallocate` had finished or was waiting for a page,
and lost 614 of 639 stores. Inferred: the faulting thread unlocks the page itself, and stores before the woken caller runs. Failing the READ
would raise `SIGBUS`. Stopping the faulting thread with `ptrace` was not tried.

Store to a punched range only after `fallocate` has returned.

**Cost:** None.

**Test:** `known_issues/punch_discards_later_store.py`.
