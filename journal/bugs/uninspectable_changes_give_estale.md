# Untraced changes of names gave `ESTALE` beside harmless ACL changes

**Found by:** An independent tester of the fixes of permissions and names, a model.

**Symptom:** 60 of 98 `mkdir` calls failed while another node changed other users' entries.

**Cause:** A regression of the [check of name changes](directory_changes_after_chmod.md): with an ACL, it needed the
supplementary groups.

**Fix:** An access that the ACL permits for every set of groups needs no credentials. One that depends on them still
gives `ESTALE` after two overlapping changes.

**Cost:** None.

**Test:** `uninspectable_changes_give_estale`.

**Expected failure:** `known_issues/names/uninspectable_group_member_gets_estale.py`. The request has no supplementary groups, and the kernel checks at most twice.
