# The online repair could not create `lost+found` on a full volume

**Found by** a tester, a model.

**Symptom.** It dropped the bucket and then failed with `ENOSPC`, so some files had no name until space was freed.

**Cause.** That directory was created with the priority of any other, while the other steps may use the reserve.

**Fix.** It may use the reserve too. It still fails if the bucket of the root directory has to be split for that name.

**Cost.** None.

**Test.** `tests/scenarios/regressions/damage/online_repair_fails_on_full_volume.py`.
