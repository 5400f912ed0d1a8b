# A node that rejoined during enable-acls ignored ACLs

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** The node stayed a member, and an excluded user read the file.

**Cause:** The command checks the members before its write, and a node checked the superblock only at its
join.

**Fix:** A mount without ACLs ends its incarnation when a refresh shows that they are enabled. While they are
being enabled, it refreshes every 250 ms, and the daemon checks each `open`. With the poll alone, the node
still served after the command had returned. If the command was killed after its write, other checks of
directories could ignore an ACL until that refresh. So such a mount now holds a lock in PR from its join on, which the last stage must get in EX.
The poll remains for members of 1.2.1, which take no such lock. Beside those, the 250 ms remained,
so such a mount now fails the GETATTR of a directory with an ACL, which each path through it needs.

**Cost:** By count: four reads per second on such a node, and one GETATTR after each LOOKUP of a directory, until it is remounted.

**Test:** `tests/scenarios/regressions/permissions/rejoin_during_enable_acls.py`, `AclStageTest` and
`OperationsTest.MountWithoutAclsRefusesPathsThroughADirectoryWithAnAcl`.
