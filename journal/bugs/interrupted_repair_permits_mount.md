# An interrupted repair left an inconsistent volume that mounted

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** After a SIGINT during the first check, a node mounted a volume whose log was replayed with a gap. New files overwrote 2.9
MB of an old one.

**Cause.** The repair closed the damaged log, the only obstacle to a mount, before it marked the superblock. A replaced view record had
the same window.

**Fix.** The mark is the first write after the fencing. A damaged log always leads to a rebuild.

**Cost.** Two writes. An interrupted repair of a clean volume must be repeated too.

**Test.** `RepairInterruptionTest` cuts the power at every write, and the scenario `interrupted_repair_permits_mount`.
