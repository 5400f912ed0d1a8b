# An untraced caller with user ID 0 passes as a former owner

**Found by.** The model that fixed [former_owner_outside_pid_namespace](former_owner_outside_pid_namespace.md) noted it. Another model reproduced it.

**Symptom.** After a remote `chown`, a process without any capability changed the directory's mode from 700 to
777.

**Cause.** The kernel checks the owner that it has stored. The daemon cannot read the capabilities of a caller
outside its PID namespace, and takes user ID 0 as privileged.

**Fix.** User ID 0 passes only if the kernel had the current owner when the caller took its inode lock. A SETATTR
reply proves that for later callers, as does a `statx` of the cached owner while a request holds that lock.
Otherwise the call gets `ESTALE` after `OwnershipVerifier` has obtained the proof, and the kernel repeats a call
with a path. An untraced root's `open` obtains it in advance. A daemon in its own PID namespace reads the cached
owner of an inherited inode before its first reply; without that, `fchown` failed after a crash.

The checks of `open`, `truncate`, a change of a name and the sticky bit precede that lock, and passed any caller with user ID 0. Under protocol 1.2, 11 of 20
unlinks in a sticky directory followed the `chown`. They now do so only for a visible thread, which is that of overlayfs or nfsd. Any other caller gets `ESTALE`,
and the kernel checks again. A first version trusted the owner in the last reply, and still passed 1 of 20: the kernel can discard a LOOKUP reply.
So a daemon with uninspectable callers makes it store a new owner before that reply.

**Cost.** A valid call through a descriptor that was opened before a remote `chown` fails once with `ESTALE`.
Without `CAP_DAC_READ_SEARCH`, it does so after an upgrade or a crash too. By
count: one worker job per inode after such a `chown`, an upgrade or a crash.

An uninspectable root now gets `ESTALE` after two overlapping changes of the permissions, like other users.

**Test.** `regressions/permissions/uninspectable_root_acts_as_owner.py`, `uninspectable_root_passes_revocation.py` and `uninspectable_calls_after_remote_change.py`.
