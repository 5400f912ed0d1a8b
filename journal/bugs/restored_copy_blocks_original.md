# A restored copy made the original look like a copy

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** The crashed original was refused while its former coordinator's address served a restored copy.

**Cause.** The repair kept the secret, so the copy's coordinator answered the join.

**Fix.** The repair draws a new secret if the writer of the view does not hold the disk's reservation. Always drawing one was rejected:
nodes of earlier releases that wait for the repair would join with the old one. A node of this release starts its join again. A copy
that includes the reservation has [its own fix](reserved_copy_blocks_original.md).

**Cost.** None.

**Test.** The scenario `restored_copy_blocks_original`.
