# A rollback deadlocked with an extending fallocate

**Found by.** An independent tester who reviewed [the conversion](fallocate_blocks_rollback.md), a model.

**Symptom.** Size changes stalled for 15 s, and the rollback failed. No release has this bug.

**Cause.** The vote waited for the whole call, whose publication of the size waits for the result of the vote.

**Fix.** The vote waits only until the extents have changed.

**Cost.** None.

**Test.** The scenario.
