# An interrupted `enable-acls` made the repair refuse the volume

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** The repair said that the superblock and its backup differ.

**Cause.** The node was killed between the two writes, and the comparison did not exempt the ACL flags.

**Fix.** It exempts the differences that `enable-acls` can leave.

**Cost.** None.

**Test.** `RepairTest.AcceptsBackupSuperblockOfInterruptedAclChange` and the scenario `interrupted_acls_block_repair`.
