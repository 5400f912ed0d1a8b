# The new owner gets EPERM on a directory or O_PATH descriptor

**Found by.** The model that fixed [new_owner_gets_eperm](new_owner_gets_eperm.md) noted it. Another
model reproduced it.

**Symptom.** `chmod` through either descriptor failed 2 s after a remote `chown`.

**Cause.** The kernel checks the owner that it has stored, and sends no request. Only open regular files have
watchers that refresh it.

**Fix.** An attempt failed and was removed. The `chown` of a directory sent that message to all members, and each that knew the directory
refreshed it. That [detached mounts](parent_chown_breaks_getcwd.md), which is worse, made [unmounts fail](remote_chown_fails_unmount.md), and
missed a node that was rejoining. Regular files that are not open need a message of their own, since this one carries a size.

**Cost.** None.

**Test.** `new_directory_owner_gets_eperm`, `rejoin_keeps_old_directory_owner` and `new_owner_of_unopened_file_gets_eperm`, all expected failures.
