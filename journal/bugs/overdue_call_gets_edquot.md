# A call that had waited for 5 s got a false `EDQUOT`

**Found by:** The developer (a model) of [the collection of orphans](unlink_then_create_gives_edquot.md).

**Symptom:** A create below the limit failed behind other refused calls, although a file had been removed before it.

**Cause:** After 5 s, a call started no collection, so that a queue of refused calls drains.

**Fix:** Such a call is refused only once two collections for its account have started on its node since its own start, and makes them if no other call has. All queued calls of a node share them.

One case remains. A kernel that takes over 2 s to forget a removed file looks the same as an `O_PATH` descriptor, which sends no request and may never be closed, so only an endless wait would be exact.

**Cost:** Two collections per node and queue, of about 25 ms each after the first long one.

**Test:** `QuotaRefusalTest.CallThatHasWaitedForTheAccountStillCollectsTheOrphans`.
