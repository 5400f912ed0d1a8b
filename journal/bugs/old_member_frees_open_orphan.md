# A member of 1.2.1 freed the open files of a stopped daemon

**Found by:** The developer (a model) of the [claims](../reference-claims.md).

**Symptom:** `pread` of an open, unlinked file gave `ESTALE` after its daemon had been stopped, or had dumped its core, for 25 s beyond its recovery.

**Cause:** Release 1.2.1 refuses claims. It respects only open locks and its own timer.

**Fix:** While a member ignores its claim, the claimer kills an evicted daemon that has been stopped or dumping its core for 2 s. The new daemon takes the open locks well within that timer.

Two other ways fail. No second process of the host can join to take the locks: the stopped daemon has the host lock, and a new registration of the host would let it write again. A newer member cannot be relied on to take them, since the first upgraded node has none beside it.

This narrows the bug. The old member still frees the files if it runs out of space before the rejoin, or if the restoration takes over 25 s. Nothing in the new binary reaches that decision: `old_member_frees_removed_file_when_full` is the expected failure.

**Cost:** Beside a member of 1.2.1, a core dump is cut off about 7 s after the crash, and a debugger loses the daemon.

**Test:** `regressions/space/old_member_frees_open_orphan.py`.
