# A create after an unlink gave `EDQUOT`

**Found by:** An independent tester, a model.

**Symptom:** At an inode limit, the create failed if another node had read the removed file before.

**Cause:** A call waited only for the orphans of its own node that already had their open lock. The frees of a node without the lock of the account also reached no recall.

**Fix:** Every node holds a new lock, and the call takes it exclusively before it fails. Each node then finishes its unused orphans and merges such frees. No node can tell a slow drop of a reference from an open file, so that wait ends after 2 s. With that limit alone, refused appenders of one file waited in turn for up to 35 s in the simulator, so it is 25 ms for 10 s after a long wait, and for 25 s after a failure. A slower drop still gives a false `EDQUOT`, as a [long wait](overdue_call_gets_edquot.md) did. A lock per account was rejected: the unlink would have to wait for it, and it misses truncations. The first version released the lock of the account for the collection, and a concurrent job in the simulator then took the freed inode each time. Release 1.3.0 ignores the lock, so its orphans are not awaited.

**Cost:** Each refusal adds two recalls of one lock from all members, which concurrent calls of a node share (by count). It waits for a failed member, and up to 2 s if a file was just removed that another node has open.

**Test:** `tests/scenarios/regressions/space/unlink_then_create_gives_edquot.py`. `replacing_jobs_get_edquot.py` beside it has concurrent jobs. `QuotaRefusalTest` compares each result with a model.
