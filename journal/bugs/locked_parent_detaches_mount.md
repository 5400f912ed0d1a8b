# A remote rename detached a mount while a local call held the parent

**Found by:** An independent tester, a model.

**Symptom:** An `unlink` waited for 5 s behind a slow `write`, with the kernel's lock on the parent. After another node
had moved a subdirectory, `getcwd` gave the old path, and a lookup of the old name detached the mount below it.

**Cause:** The move waited for up to 25 s only for a holder that had sent a request. For one that waited in the kernel,
it gave up after 1 s.

**Fix:** A move that waits for the lock of a directory now waits for 25 s whoever holds it. The exceptions are those
that can form a cycle: a local change of a directory, the lookup of a handle, and requests that a freeze or a handover
delays. Beyond those limits the bug remains.

**Cost:** The remote `rename`, and new path walks through the old parent, wait for that holder.

**Test:** `regressions/names/locked_parent_detaches_mount.py`.
