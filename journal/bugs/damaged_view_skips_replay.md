# A damaged view record passed for a torn one

**Found by** independent testers of membership and of backup, both models.

**Symptom.** After one damaged bit in the newest view and a crash of all nodes, the cold start skipped the log of the node that this view
had admitted. Its fsynced files vanished. `mkfs --force` and `fsck` could take a mounted volume for unused.

**Cause.** Every reader fell back to the previous view, which is right only if the newest one was never committed.

**Fix.** If either record is invalid, the check for inactivity, the cold start and a snapshot mount read the heartbeats of all slots. One
that names a later epoch proves the commit, and its node is watched, fenced and replayed. A node opens its log only after a durable
heartbeat, so no log is missed. The epoch of the lost view is skipped, so no incarnation repeats. If its [protocol version](damaged_view_changes_version.md)
is unknown, the mount fails and asks for a repair. Replaying every open log without watching its heartbeat was rejected, since its node may
be alive.

The winner of an election makes the same check, since the record can be damaged before the view reaches it. It then ends its membership, so
that a member with the view takes over, or a cold start follows.

**Cost.** A takeover, and a join that finds no coordinator, read the second view record too.

**Test.** `LostViewTest`, `LostViewElectionTest`, `FormatVolumeTest.RefusesVolumeInUseWithoutItsViewRecordsOrSuperblock` and the scenario
`damaged_view_skips_replay`.
