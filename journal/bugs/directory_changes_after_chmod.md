# Names changed after another node had made their directory read-only

**Found by:** An independent tester of clients and applications, a model.

**Symptom:** A listing after `chmod 555` differed from the next one. A new group or sticky bit had the same race.

**Cause:** Only the kernel checked the directory, before its request, and no lock kept the permissions until the change.

**Fix:** A change of a directory's mode, owners or ACLs takes its index lock in EX. Each change of a name reads them under that lock.
The daemon checks the caller again only if they may have become stricter since the previous change of a name there, because `/proc` shows the wrong
capabilities for overlayfs, and none for nfsd. If only the kernel can decide, the answer is `ESTALE`, after which it repeats the call.
Release 1.2.1 has this fix, and no older one can be a member beside this release.

**Cost:** By count: no lock message and no read of `/proc` while the permissions are unchanged. A `chmod` of a directory stops its other users as `mkdir` does.

**Test:** `tests/scenarios/regressions/permissions/directory_changes_after_chmod.py` and `name_changes_after_revocation.py`. `regressions/upgrade/old_release_chmod_misses_change.py` covers a member of 1.2.1.
