# On format 1, damage to both copies of the last entry undid an fsync

**Found by:** A model that read the open faults. Another model reproduced it.

**Symptom:** After a crash and that damage, the file had its old content without an error.

**Cause:** Only a later entry shows that an entry of format 1 was not torn.

**Fix:** `fsync` waits for a later entry, and writes an empty one if necessary. The replay of every release then fails until a repair. Rejected: a checkpoint per `fsync`
takes four round trips, and a mark in the log header would expose the tail to more late writes. Not covered: the logs of earlier releases, a write that only another node has
fsynced, and damage that also takes both copies of the confirming entry, which follows directly.

**Cost:** On format 1, one more round trip for an `fsync` after a change (counted).

**Test:** The scenario, and `WriteAheadLogTest.ReplayReportsAConfirmedEntryWhoseCopiesAreErased`.
