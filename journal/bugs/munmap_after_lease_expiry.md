# munmap does not wait after a lapse of the lease

**Found by.** The model that fixed [munmap_returns_before_commit](munmap_returns_before_commit.md) noted it. Another model reproduced it.

**Symptom.** A job unmapped its output and exited with status 0 while its node had no disk path. After the
node's death, all 65,536 bytes were zeros.

**Cause.** `munmap` sends no request and waits only for pages under write-back. At the lapse, the daemon answers
their write-backs before the commit.

**Fix.** One reply per file stays withheld, and an invalidation keeps that page locked and unmapped. Only
`sendfile` could still read it, and no descriptor can be opened without a lease. So the reply is sent if `/proc`
shows a descriptor, whose `close` waits instead. If the stores are lost, the mapping processes get `SIGBUS`
before the reply.

It [stays withheld](lost_stores_readable_before_rejoin.md) if a job has no descriptor. Open: a
descriptor that `/proc` does not show can read the withheld page by `sendfile` after it has become stale.

**Cost.** One scan of `/proc` and up to two blocked threads for each dirty file at a lapse. The exit of a killed
process that maps it waits too.

**Test.** `regressions/munmap_after_lease_expiry.py`, `munmap_across_eviction.py`.
