# After a repair without space, stores were executed and then dropped

**Found by:** An independent tester of the fixes of membership and repair, a model.

**Symptom:** A store to an undamaged file raised no `SIGBUS`, and was lost.

**Cause:** A regression of the flag for blocks with two owners, which forbids the write in place that a write-back on a
full volume relies on.

**Fix:** Under that flag, the fault on a writable page of allocated blocks fails.

**Cost:** No writable shared mapping of existing data until the next repair.

**Test:** `shared_blocks_flag_loses_stores`.
