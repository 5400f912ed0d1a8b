# On a full volume, failing writers stalled unlink

**Found by.** An independent tester, a model.

**Symptom.** Beside 512 writers that kept getting `ENOSPC` on 8 nodes, `unlink` took 45 s.

**Cause.** Each failing call recalled all pools itself, under the mutex for which removals queue too.

**Fix.** A failed recall also answers each call that arrived before it began and needs more than it found. The scenario
now takes at most 0.4 s per `unlink` (one run).

**Cost.** None.

**Test.** The scenario.
