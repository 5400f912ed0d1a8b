# A directory's new owner gets EPERM on a node that was rejoining during the chown

**Found by:** An independent tester of the fixes of permissions and names, a model.

**Symptom:** Seconds after the rejoin, `chmod` through a descriptor or the working directory fails (2 of 2 runs).

**Cause:** A rejoin invalidates the attributes, but the kernel checks the stored owner without a request.

**Fix:** The [attempted refresh](new_directory_owner_gets_eperm.md) reached only current members, and was removed. A refetch after each rejoin was not built.

**Cost:** None.

**Test:** `known_issues/rejoin_keeps_old_directory_owner.py`, an expected failure.
