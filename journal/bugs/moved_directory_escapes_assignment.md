# A directory that moved during an interrupted assignment kept files in the wrong project

**Found by:** A model that read the open faults.

**Symptom:** After the failure of the assigning node, files counted toward no quota, or the wrong one.

**Cause:** The walk of a tree that has left the assigned one returns it to the old project. A directory of that project moves within it without a new walk. Only the stack in the memory of the walker knew that its entries were unfinished.
A first version also covered the deletion of a quota, which was a wrong guess: its test passed without the fix, since every move in the new project schedules a walk.

**Fix:** The walk of a moved tree stores its unfinished directories in the assignment. Scheduling a walk for every move within the old project was rejected: a busy farm could keep the assignment from ending.

**Cost:** One commit for every four directories of a moved tree (counted). A failure while the file of the limits is full still has the bug.

**Test:** `QuotaProjectTest.AssignmentOfAFailedNodeFindsADirectoryThatHasMovedTwice`.
