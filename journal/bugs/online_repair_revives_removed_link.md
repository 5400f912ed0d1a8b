# The repair of an index exposed a private file

**Found by** an independent tester, a model.

**Symptom.** A private file once had a link in a public directory. The repair of that directory's index gave it a name there again.

**Cause.** Every inode with that last parent got a name, also if it had all its names.

**Fix.** With [the count of names](online_repair_loses_once_linked_file.md), only an inode that lacks a name gets one. After the removal of a link, that name is in `lost+found`.

**Cost.** That of the count.

**Test.** `tests/scenarios/regressions/damage/online_repair_revives_removed_link.py` and `ScrubTest.RepairKeepsSubdirectoriesAndNeverUndercountsLinks`,
which had expected the revived name.
