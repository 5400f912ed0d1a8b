# A repair without space locked release 1.1.1 out

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** Release 1.1.1 refused the volume with "required features 0x4", although `fallocate` had never run.

**Cause.** The repair stored the flag of unwritten extents provisionally, and corrected it only after a clean check.

**Fix.** The provisional value stays in memory.

**Cost.** None.

**Test.** The scenario `failed_repair_excludes_release`.
