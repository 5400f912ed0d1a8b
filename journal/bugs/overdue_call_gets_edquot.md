# A call that had waited for 5 s got a false `EDQUOT`

**Found by:** The developer (a model) of [the collection of orphans](unlink_then_create_gives_edquot.md).

**Symptom:** A create below the limit failed behind other refused calls, although a file had been removed before it.

**Cause:** After 5 s, a call started no collection, so that a queue of refused calls drains.

**Fix:** Such a call is refused only once two collections for its account have started on its node since its own start, and makes them if no other call has. All queued calls of a node share them.

One case remains. A kernel that takes over 2 s to forget a removed file looks the same as an `O_PATH` descriptor, which sends no request and may never be closed, so only an endless wait would be exact.

**Cost:** Two collections per node and queue, of about 25 ms each after the first long one.

**Test:** `QuotaRefusalTest.CallThatHasWaitedForTheAccountStillCollectsTheOrphans`.

**Attempts at an expected failure:** none gave a false `EDQUOT` on Linux 7.3 (one run each). For a slow forget, the node that had cached the file was stalled in a
listing of its directory for 8 s, or its worker was stopped for 5 s. For a slow call that holds a reservation, a job repeated an allocation larger than the volume at a
disk latency of 1 s, during pauses of its disk path of 6 s, and across the kill of a third node. At that latency, another allocation of 2 MiB in the tree took 97 s with
its `open`.

A repetition on two nodes, one run each, found no starvation. The first `open` and `fallocate` of a node in the tree took 25 s and 11 s at that latency without the other job, and 38 s and 31 s beside it.
On the job's own node they took 3 s and 5 s, against 15 s and 18 s. The single disk commands were not traced. Calls exceed 30 s [from 500 ms on](../../docs/known-issues.md#hangs-stalls-and-outages).
