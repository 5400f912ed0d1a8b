# Cached absent names blocked a directory for 11 s

**Found by:** An independent tester, a model.

**Symptom:** Without a fault, every path through a directory waited for 11 s, after a remote `chmod` beside a local
`mkdir`, or a remote creation beside a local `setxattr`.

**Cause:** The expiry of the names needs the kernel's lock on the directory, and GETATTRs wait for that expiry. The
holder of the lock is exempt, but its reply waited for a GETATTR of the worker, which was not. And the holder was
recognized only in changes of names.

**Fix:** The worker's GETATTR now waits only until the earlier attribute timeout has ended, and the kernel then stores
its reply without a timeout. Storing it at once would resume that timeout for an instant, in which a path walk could use
a revoked name. The changes of attributes, extended attributes and ACLs count as holders.

A filesystem above this one, or nfsd, that looks a name up under the lock can still wait for 11 s: it is about to use a
name, so it cannot be exempt.

**Cost:** The first case still waits for up to 1 s.

**Test:** `regressions/names/absent_name_blocks_directory.py`.
