# A directory that moved during an interrupted assignment kept files in the wrong project

**Found by:** A model that read the open faults.

**Symptom:** After the failure of the assigning node, files counted toward no quota, or the wrong one.

**Cause:** A directory that already has the project of its target moves without a new walk. Only the stack in the memory of the walker knew that its entries were unfinished.
The known case took two moves. The deletion of a quota needs only one, since the tree gets the project of its surroundings.

**Fix:** Those walks store their unfinished directories in the assignment. Scheduling a walk for every move within the two projects was rejected: a busy farm could keep the assignment from ending.

**Cost:** One commit for every four directories when a quota is deleted, or a moved tree is walked again (counted). A failure while the file of the limits is full still has the bug.

**Test:** `QuotaProjectTest.AssignmentOfAFailedNodeFindsADirectoryThatHasLeftItsTree`.
