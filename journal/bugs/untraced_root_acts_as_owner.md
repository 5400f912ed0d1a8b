# An untraced caller with user ID 0 passes as a former owner

**Found by.** The model that fixed [former_owner_outside_pid_namespace](former_owner_outside_pid_namespace.md) noted it. Another model reproduced it.

**Symptom.** After a remote `chown`, a process without any capability changed the directory's mode from 700 to
777.

**Cause.** The kernel checks the owner that it has stored. The daemon cannot read the capabilities of a caller
outside its PID namespace, and takes user ID 0 as privileged.

**Fix.** Not reached. Refusing user ID 0 was rejected, because `tar` in a container calls `fchown` and then
`fchmod`.

**Cost.** None.

**Test.** `known_issues/untraced_root_acts_as_owner.py`.
