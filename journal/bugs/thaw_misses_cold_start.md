# `thaw` succeeded although another node had written

**Found by:** An independent tester of the fixes of membership and repair, a model.

**Symptom:** The only frozen member was fenced, and another node mounted, wrote and left.

**Cause:** A node that rejoined as the coordinator kept its freeze as uninterrupted.

**Fix:** A freeze counts as interrupted if no coordinator confirms it after a rejoin.

**Cost:** `thaw` also fails after such a rejoin if nobody wrote.

**Test:** `thaw_misses_cold_start`.
