# A starved, uninspectable caller applies an old ACL to a new group

**Found by:** A model that read the source. Another model reproduced it.

**Symptom:** `access` admitted a user whom every state of the file excluded, in 4 of 4 trials in which its thread got no CPU for 0.5 s.

**Cause:** The thread applies the ACL of its reply to the group that is stored when it next runs. The daemon [waits for such a thread](../pushed-permissions.md#two-races) only if `/proc` shows it.

**Fix:** None was built. An ACL that names the current group, instead of the owning one, would be safe. But the same request serves `getxattr`, which would return that ACL, and a copy would store it.

**Test:** `known_issues/names/starved_uninspectable_caller_uses_old_acl.py`.
