# A plain mount accepted a copy once the coordinator had changed

**Found by** an independent tester of the known faults, a model.

**Symptom.** A copy that includes the reservations mounts for writing after a restart of the coordinator of the original.

**Cause.** The only proof of a copy is the answer of the coordinator that the copy's view names.

**Fix.** Before a cold start, the node also sends its join request to up to 64 other members of the view. Every member now gives the
coordinator's answer if its disk lacks the candidate's key, in any protocol version that it supports. No message is new.

A copy with the reservations is still accepted if no member of 1.2.1, and no coordinator, listens at a listed address. It then equals the
original after a crash in all that a node reads. An identity of the device in the superblock would also refuse a migrated or replicated array.

**Cost.** A cold start after a crash waits up to 1 s for hosts that are down. A member reads the keys for each join request that it gets.

**Test.** The scenario `plain_mount_accepts_copy`. [The rest](plain_mount_accepts_unwitnessed_copy.md) was fixed in 1.3.0.
