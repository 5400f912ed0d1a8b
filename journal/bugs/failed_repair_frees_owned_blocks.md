# A repair without space reused blocks that a file still mapped

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After the removal of a file that was `not repaired`, 16 of 32 directories gave `EIO`.

**Cause.** The scan claimed only the extents that remain after an unfinished truncation or hole. If the rewrite failed, the inode kept
the others too.

**Fix.** The scan claims all stored extents, and only the rewrite releases them. An operation that stays unfinished is listed in the
table of slot 0, so the first mount finishes it.

**Cost.** The repair cannot use those blocks itself.

**Test.** `RepairTest.LeavesTruncationThatDoesNotFitToTheNextMount` and the scenario `failed_repair_frees_owned_blocks`.
