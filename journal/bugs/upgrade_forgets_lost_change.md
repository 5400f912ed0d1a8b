# A live upgrade erased the error of a lost change

**Found by.** An independent tester of the operator's tools, a model.

**Symptom.** After an eviction and a live upgrade, `fsync` confirmed a create and a `chmod` that were undone.

**Cause.** The upgrade prunes idle inodes, and their FORGET erased the loss.

**Fix.** That of [lost_stores_error_forgotten](lost_stores_error_forgotten.md), which covers lost changes too.

**Cost.** None beyond that fix.

**Test.** `regressions/upgrade_forgets_lost_change.py`.
