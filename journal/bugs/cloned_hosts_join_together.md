# Two hosts with one initiator name were both admitted

**Found by** an independent reviewer of the known faults, a model.

**Symptom.** In the simulator, two such hosts that join together both become members, although the disk cannot fence only one.

**Cause.** The check preceded the registration, and covered only the members of that time. It also trusted a READ FULL STATUS that
`core_scsi3_pri_read_full_status()` had truncated, whose length omits the missing descriptors.

**Fix.** After its admission and before it opens its log, a node checks the members that were admitted between its first check and itself. If the hosts
share one registration, the one that loses its key during the join waits and checks again instead of taking the registration back. A status
that may be truncated fails the join.

A host that is paused for the whole check still passes for an earlier mount of this one. A shared registration can also be replaced just after
the other host's admission; that host is then evicted, and its rejoin is refused.

**Cost.** One more check if joins overlap. On iSCSI, no node joins a cluster with more than about 800 registrations.

**Test.** `InitiatorCheckTest` and `ScsiPortTest.DoesNotTrustAFullStatusThatLioHasTruncated`. Neither has run against a target.

**The paused host.** No check at the join can find it: it may already be evicted, and it equals an earlier mount of this host. So a node that has issued no write for 3.75 s now
reads the keys before its next one, and is fenced if its own is gone. That costs one command after such a pause. It does not cover a pause that the node's clock omits, or writes of
the superblock. The test is `InitiatorCheckTest.HostThatWasPausedThroughoutTheCheckWritesNoMore`.
