# The offline repair of a damaged ACL let the group read a file

**Found by** an independent tester, a model.

**Symptom.** The mode kept the mask of the lost ACL as its group bits.

**Cause.** Only the online repair cleared the bits of group and others.

**Fix.** Both repairs take this rule and the others from `format/repair_rules.h`. It also applies to an invalid access ACL, and the `repair:` line gives the new mode.

**Cost.** None.

**Test.** `tests/scenarios/regressions/damage/fsck_widens_access_without_acl.py`.
