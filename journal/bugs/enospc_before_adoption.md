# Healthy nodes got ENOSPC before the pool of a killed node was adopted

**Found by.** An independent tester, a model.

**Symptom.** Writes failed after the replay, although `statfs` showed 8 MiB free.

**Cause.** `refill` gave up once it had the space lock in EX. The adoption follows that grant.

**Fix.** For 10 s after the end of a grace period, which the shortage itself causes, refills and `fallocate` repeat the
recall while a vacant slot has entries, and for 2 s more.

**Cost.** The first true `ENOSPC` within 25 s of a failure or a mount takes 2 s longer, and at most 12 s.

**Test.** `tests/scenarios/regressions/space/enospc_before_adoption.py`.
