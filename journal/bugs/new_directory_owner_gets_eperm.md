# The new owner gets EPERM on a directory or O_PATH descriptor

**Found by.** The model that fixed [new_owner_gets_eperm](new_owner_gets_eperm.md) noted it. Another
model reproduced it.

**Symptom.** `chmod` through either descriptor failed 2 s after a remote `chown`.

**Cause.** The kernel checks the owner that it has stored, and sends no request. Only open regular files have
watchers that refresh it.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/new_directory_owner_gets_eperm.py`.
