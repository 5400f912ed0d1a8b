# The new owner gets EPERM on a directory or O_PATH descriptor

**Found by.** The model that fixed [new_owner_gets_eperm](new_owner_gets_eperm.md) noted it. Another
model reproduced it.

**Symptom.** `chmod` through either descriptor failed 2 s after a remote `chown`.

**Cause.** The kernel checks the owner that it has stored, and sends no request. Only open regular files have
watchers that refresh it.

**Fix.** The `chown` of a directory sends the same message to all members, and each that knows the directory refreshes it. 1.2.0 answers
that it is not open. Regular files that are not open keep the fault until a `stat` or a lookup: the message carries a size, which a node that
opens the file meanwhile would adopt. They need a message of their own. Protocol 1.1 has neither.

**Cost.** By count: one message to each member, unless no other node has referenced the directory. While a member is unreachable, each such `chown` takes 1 s.

**Test.** `regressions/new_directory_owner_gets_eperm.py` and `known_issues/new_owner_of_unopened_file_gets_eperm.py`.
