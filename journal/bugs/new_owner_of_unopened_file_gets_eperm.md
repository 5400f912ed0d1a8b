# The new owner of a file gets EPERM through an O_PATH descriptor

**Found by:** The model that fixed [new_owner_gets_eperm](new_owner_gets_eperm.md).

**Symptom:** After a remote `chown`, `chmod` through such a descriptor fails until a `stat`.

**Cause:** The kernel checks the owner that it has stored, and sends no request. `O_PATH` sends no OPEN, so the node is no watcher.

**Fix:** None was built. The [removed attempt](new_directory_owner_gets_eperm.md) covered only directories; these files need a new message.

**Cost:** None.

**Test:** `known_issues/new_owner_of_unopened_file_gets_eperm.py`, an expected failure.
