# A grant exceeded the limit after the restoration of cached data

**Found by:** The developer (a model), with the scenarios of the [audit](../handover-audit.md).

**Symptom:** A scratch file of 768 KiB under a limit of 1 MiB survived a crash of its daemon. Seconds after the rejoin, another node could still write 512 KiB.

**Cause:** The failure releases the share of the cached data, and the other node got a grant from it. The restoration needs no grant, and recalled none.

**Fix:** A merge of usage beyond the node's own grant recalls the grants of the others if they no longer fit.

**Cost:** One recall after such a restoration. A write before that merge can still use the grant.

**Test:** `QuotaTest.RestoredDataEndsTheGrantsThatHaveTakenItsShare`.
