# `quota set` took minutes beside the renames of a directory

**Found by:** A tester, a model.

**Symptom:** A job moved a tree of 4,000 directories 20 times per second. The first `quota set` above it had not ended after 100 s, against 0.3 s without the job.

**Cause:** Each move scheduled its own walk of the moved tree, and an [earlier fix](moved_directory_escapes_assignment.md) had added a commit for every four directories of such a walk.

**Fix:** A walk ends all entries of its root that were stored when it began. That alone did not help, since the tree moved again during each walk.
The assigner therefore also remembers the trees that it has finished, and skips them while they stay in the new project.

**Cost:** None. The commits remain, and a tree that keeps moving into and out of the assigned one still needs one walk after another.

**Test:** `QuotaProjectTest.AssignmentEndsWhileADirectoryKeepsMovingWithinTheTree` and `QuotaProjectTest.OneWalkCoversAllEarlierMovesOfADirectory`.
