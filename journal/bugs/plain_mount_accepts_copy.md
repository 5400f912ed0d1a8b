# A plain mount accepts a copy once the coordinator has changed

**Found by** an independent tester of the known faults, a model.

**Symptom.** A copy that includes the reservations mounts for writing after a restart of the coordinator of the original.

**Cause.** The only proof of a copy is the answer of the coordinator that the copy's view names.

**Fix.** None yet; two were considered, and neither was built. Asking the other members helps only if one of them now coordinates at
its old address, since only a coordinator answers a join. An identity of the device in the superblock needs a change of the format.
Mount copies with `-o snapshot`, or repair them first.

**Cost.** None.

**Test.** The scenario `known_issues/plain_mount_accepts_copy`, an expected failure.
