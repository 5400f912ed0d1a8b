# A node that lagged behind the view dropped lock messages

**Found by:** A model, from reading. No load is known to reach the limit.

**Symptom:** Above 256 MiB of messages for a newer view, a request would be lost, and its call would hang.

**Cause:** The lock protocol never repeats a message within a view, but the overflow was only logged.

**Fix:** The overflow ends the incarnation. The recovery rebuilds its locks, and the node rejoins.

**Cost:** That node loses its file locks.

**Test:** `LockRebuildTest.FailsInsteadOfDroppingADeferredMessage`.
